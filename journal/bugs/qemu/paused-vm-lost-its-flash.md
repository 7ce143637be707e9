# A VM that moved paused lost its firmware's variables

**Fixed.** Cost: the destination writes each writable flash once more, within the blackout. That was not timed.

Found by an independent tester. QEMU's own migration has it too.

**How it showed.** Each host had its own file for the flash, as libvirt's default is. The VM moved paused, and was then powered off. The destination's file was still the template, without boot entries or keys.

**Cause.** QEMU writes a flash that it has loaded only when the VM next starts.

**Fix.** [The adapter writes it](../../../src/vmm/qemu/devices/firmware_variables.cc) as it takes the disks. At first it waited for all of them, and a tester showed that a VM that had `ARRIVED STOPPED` still lost its variables. They no longer wait for another disk.

**Test.** `test_a_vm_that_moves_paused_and_never_runs_again_keeps_its_flash`.
