# Two disks changed places in a move

**Fixed.** Cost: once a disk was plugged in or out, a destination whose adapter does not know addresses is refused.

Suspected by an independent tester of the connectors, and reproduced by a developer.

**How it showed.** Two SCSI disks were unplugged, and plugged in again at each other's addresses. The destination had the old script. The move completed, and the guest had each disk in the place of the other.

**Cause.** The inventory knew a disk by its name and its files, which had not changed. QEMU's stream knows it by its address, and both addresses were there.

**Fix.** The inventory has each disk's address, as QEMU's stream spells it.

**Failed attempt.** At first the addresses were also demanded after any block job or change of medium, which shut out older adapters for nothing. An independent tester found that.

**Test.** `test_disks_that_have_changed_places_move_only_where_that_is_known`.
