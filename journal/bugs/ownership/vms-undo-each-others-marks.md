# VMs that share an image undo each other's marks

**Fixed.** Cost: two more calls for each use of an image's mark. While one VM's write hangs, the other's resume waits, and its boot or pause fails after 10 s.

Found by an independent tester. One VM's pause wrote back the mark that it had read before the other's run was noted, and the other's stale copy ran.

**Cause.** The whole mark was rewritten under a lock that is each VM's own.

**Fix.** From reading a mark to writing it, a VMM also locks one byte that is the same for all VMs. A VMM with the library of 17adea34 does not, until it moves.

**Tests.** `test_vms_that_share_an_image_do_not_undo_each_others_marks` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py).
