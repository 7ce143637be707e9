# Sectors that were read at the boot kept a sound VM from moving

**Fixed.** 6f853e0a is undone. Cost: a network volume without an id passes for another again, as long as the guest has not written it.

Found by an independent test, before any release.

**How it showed.** A VM with `scsi-block` on QEMU's own iSCSI client could never move once its guest had written a partition table. Each move failed in the pause with "lacks the VM's last writes". So did that of a VM which was started paused, and whose volume was then filled from outside.

**Cause.** To [tell an unwritten volume from another](../../decisions/last-writes-identify-a-disk.md), the adapter read 8 sectors as QEMU opened it, and believed them until it saw a write. But `scsi-block` writes by `SG_IO`, which passes by the block driver's functions for writing.

**Why not mend it.** Each trigger has a cure: leave such devices out, and read at the first `cont`. But the mistake is to believe a sector without knowing every way in which it can change. A sector that the adapter has seen written shows that this disk's writes pass by it. The old bug needs a wrong definition, and the new one only plain use.

**Test.** `test_a_volume_that_was_filled_while_its_vm_waited_to_boot_moves` in [test_other_volumes.py](../../../tests/qemu/test_other_volumes.py).
