# On RBD, a boot that was refused or failed froze the VM for 30 s

**Fixed.** Cost: such a boot waits up to 5 s for Ceph as it exits. One that is killed with the lock still costs a lease, but a boot takes no lock in a move's pause.

Found by an independent test. A boot was rightly refused in a move's pause, and the only copy then stood still for 30 s. A start that failed on a missing disk held the next start up for as long.

**Cause.** The boot exited with the lock. Neither `_exit` nor QEMU's own `exit(1)` closes an image, and a dead client's watch lasts for a lease.

**Fix.** A boot looks for a reservation before it takes the lock. A QEMU whose guest has never run takes itself off the record before it exits, by either way. One whose guest has run does not, since it has to be blocklisted.

**Test.** `test_a_boot_that_is_refused_or_fails_leaves_no_lock` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py).
