# A move failed just after an RBD volume was plugged again

**Fixed.** Cost: none.

Found by an independent test. A volume was detached and attached, and a move within 2 s failed with "QEMU has closed rbd:...".

**Cause.** The store believed that it held the lock, through a client that QEMU had closed. Only the next renewal looked for the new one.

**Fix.** Taking the lock first checks that the image is still the one that is open. And an image that is opened anew counts as another disk, so the plug itself takes the lock.

**Test.** `TheLockPassesToTheNewClientOfAnImageThatWasOpenedAgain` in [rbd_mark_test.cc](../../../src/vmm/fence/rbd_mark_test.cc).
