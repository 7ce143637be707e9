# A paused guest's clock went back when it moved a second time

**Fixed.** Cost: a QEMU whose `kvmclock` is laid out otherwise than in 7.2 and 10 moves only running VMs.

Found by an independent tester of the connectors.

**How it showed.** A paused KVM guest was moved, and before it had run it was moved again, or a second move was cancelled after the save. Its clock, which Linux uses as the monotonic one, then read 0.46 s where it had read 8.05 s. QEMU's own migration does the same.

**Cause.** QEMU gives KVM the clock that it has loaded only when it runs the VM. But it saves the clock that KVM has, which until then is the age of the new QEMU.

**Fix.** Before it saves a VM that has not run in this QEMU, the adapter gives KVM the loaded clock. That is so with and without a manager.

**Not chosen.** QEMU has a flag that skips the reading, but to set it we would write to a place that nothing describes. The clock's own place is in the device's description of its state.

**Test.** tests/qemu/test_qemu_clock.py. No test has a manager.
