# A domain that libvirt had left paused was said to run on

**Fixed.** Cost: each QEMU has one more thread and one more connection to its agent, and sends a packet at each stop and start.

Found by an independent tester. After the offer of a running domain, its `virsh` died or the source's libvirtd restarted, and then the destination's copy ended. libvirt leaves the domain paused until `virsh resume`, as [the guide](../../../docs/recovery.md#after-libvirt-lost-a-connection) says.
But `status` said that it ran on at the source, and `list --vms` called every VM `running` that was at rest on the host. Nothing was lost.

**Cause.** A move's record predicted whether the VM runs. Once libvirt has heard "completed", the adapter's `resume` leaves the running to libvirt, and succeeds. At that moment nobody can tell whether libvirt's `cont` will follow.

**The first fix, which was not enough.** `status` asked libvirtd whether a migration had paused the domain, and whether it still had a job. While libvirtd was down or stalled, a watch exited with 10. And libvirtd does not say *which* migration, so a stale copy that QEMU's own had left later was laid on our move, with the advice to resume it.

**Fix.** QEMU [tells its agent](../../decisions/facts-from-qemu.md) of each stop and start, with the time. An ending says only which host has the VM.
- `list --vms` says `paused`. A domain with another emulator is asked about at libvirtd, and is `running or paused` while that is away.
- `status` adds `paused now` to a VM's latest move, if that has left it here.
- It says `STILL PAUSED` if the guest stopped during that move, and has not run 3 s after its end. A watch waits for that verdict, and exits with 17.

**Not chosen.** `STILL PAUSED` from the first moment: after every ordinary failure, libvirt's `cont` comes some milliseconds after the agents' ending, so scripts would see 17 at random. To hold the ending back until that `cont`: it may never come.

**What stays.** A QEMU that was started under 7d03e6b5 tells nothing, so libvirtd is asked as before. A VMM that is not QEMU is called `running` while it is at rest. The blackout's figure ends at the adapter's `resume`.

**Tests.** [test_run_state.py](../../../tests/qemu/test_run_state.py), and the last four of [test_libvirt_last_steps.py](../../../tests/libvirt/test_libvirt_last_steps.py), two of which were expected to fail.
