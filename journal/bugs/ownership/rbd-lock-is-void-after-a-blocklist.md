# On RBD, the lock was void once a blocklist had been lifted

**Fixed.** Cost: a renewal lists the header's watchers, which is a second read for each disk every 2 s.

Found by an independent test. An operator blocklisted a running QEMU and removed the entry. The guest wrote again and was listed as fenced, but a second start got in and the sound guest was paused as stale.

**Cause.** The lock counts while its client watches the header, and librbd never watches again after a blocklist. The renewal saw its own id in the record, and took the watch on trust.

**Fix.** Each renewal asks Ceph for the watchers. If QEMU's client is not among them, the adapter watches with that client itself, until librbd does. While that fails, the VM is listed as unfenced. A boot that finds the holder gone gives it 3 s to watch again, as on other storage.

**Test.** `test_the_lock_counts_again_once_a_blocklist_is_lifted` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py). [The model](../../../lab/model/rbd.pml) finds `BUG_WATCH_IS_TAKEN_ON_TRUST`.

**Not built.** Watching with the adapter's second client. The lock would then hold while QEMU is blocklisted, and an operator who blocklists a QEMU in order to fail over would be refused.
