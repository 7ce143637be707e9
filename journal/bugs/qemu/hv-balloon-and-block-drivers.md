# `hv-balloon` and four block drivers were not refused

**Fixed.** Cost: none.

Found by the audit, by reading. No harm was reproduced, since none of them runs on the machines at hand.

**Cause.** The list of hazards lacked Hyper-V's balloon, which punches holes, and knew no block driver. `nvme` and the three `virtio-blk-*` let a device or another process reach guest memory.

**Fix.** They are refused on the command line, and the adapter checks the driver of every block node at the start and before the pause.

**Tests.** `Hazards.IncludeEveryBalloonAndBlockDriversThatReachGuestMemory`, and two rows of `test_an_unsafe_qemu_is_refused_with_the_reason`. Those are refused by their command line: the adapter's own check has never met such a node.
