# A VM whose image has no room for a mark is listed as fenced

**Fixed.** Cost: an image without a mark gets an empty one as a VMM attaches.

Found by an independent tester, with `locking=off`. A second boot then ran beside the first.

**Cause.** The look for the listing only read. And the failed write returned before the fence had seen that QEMU locks nothing, so it kept no lock either.

**Fix.** That look creates the attribute if there is none, and the lock no longer depends on the write. The renewal marks the run once there is room.

**Tests.** `test_an_image_without_room_for_a_mark_is_listed_so_and_locked` in [test_fence_changes.py](../../../tests/fence/test_fence_changes.py).
