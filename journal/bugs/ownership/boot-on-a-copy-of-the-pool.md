# A boot on a copy of an RBD pool blocklisted the original

**Fixed.** Cost: none. A holder with the adapter of fa98b1fa does not say where it took the lock, and is still blocklisted: to spare it would spare every lost host of that release.

Found by an independent test. `rados export` and `import` copied the header's omap. A domain of the same name booted on the copy, found that the holder did not watch that image, and blocklisted it. The original's writes then failed.

**Cause.** The record named a client, but not the image that this client had open.

**Fix.** The list of clients begins with a digest of the cluster's id, the pool's id, the namespace and the image's id. Clients that were listed under another digest count for nothing.

**Test.** `test_a_boot_on_a_copy_of_the_pool_leaves_the_original_alone` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py).
