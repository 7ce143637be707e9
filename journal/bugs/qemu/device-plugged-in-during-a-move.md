# A device that was plugged in during a move saved zeros, or was left behind

**Fixed.** Cost: nothing can be plugged in, and no external snapshot or mirror begun, at a destination until postcopy has ended. A waiting destination has only what its command line gives it.

Found by the audit. The documents had only said not to do it.

**How it showed.** A vhost-user disk that was added in postcopy read a page that had not arrived, and saved zeros. A device without state that was added at the source was gone after the move.

**Cause.** Hazards were looked for at the start and before the pause, and never after it.

**Fix.** The commands that add a device, or put another driver under a disk, are disabled at the source from the pause, and at the destination until all memory is there. Under libvirt `device_add` and `netdev_add` are, for the whole move.
What was plugged in or out before the pause is [compared with the destination](overlay-stayed-behind.md). A waiting destination also sets its capabilities again as it loads, whatever another monitor has done to them.

A stalled QEMU [still has its blocker when the ending is told](blocker-outlasts-the-ending.md).

**Tests.** `test_no_device_is_plugged_in_until_all_memory_has_arrived`, `test_a_device_that_was_plugged_in_is_not_left_behind`.
