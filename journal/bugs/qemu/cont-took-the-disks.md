# `cont` took the disks before the gate held it

**Fixed.** Cost: a destination whose disk is locked tries for 5 s before the VM arrives stopped.

Found by the audit.

**How it showed.** A `cont` on the host that did not own the VM locked the disk, so the owner stayed stopped. On storage without locks, QEMU 7.2 at a waiting destination read a qcow2's tables too early
and lost later writes, and a source that had handed over wrote to the image.

**Cause.** QEMU's `cont` activates the disks and then starts the VM. The gate was a hook of the second step, and its test had no disk.

**Fix.** [RunCommands](../../../src/vmm/qemu/run_control/run_commands.h) stands ahead of the command, in QMP and the human monitor, also under libvirt. It is installed before QEMU serves any monitor.
At a QEMU that waits, `cont` only sets QEMU's flag, as in QEMU 10, and the load clears that. The hook stays, for a debugger.

A VM that arrives stopped for another's lock is [still not shown in `status`](../ownership/arrived-stopped-untold.md).

**Tests.** `test_a_cont_takes_no_disk_before_its_host_owns_the_vm`, `test_a_cont_at_a_waiting_destination_loses_no_write`, `test_a_cont_at_the_source_does_not_write_the_image_after_the_handover`.
