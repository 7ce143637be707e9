# A VM on a long chain of snapshots had no fence

**Fixed.** It costs one more look at each image's node when the fence lists the disks.

**How it showed.** After a boot on a third host in the pause, the paused copy ran too. Under libvirt, 16 snapshots with paths of 169 letters were enough. `list --vms` said "has no fence", with a piece of JSON as the reason.

**Cause.** If a header names its base by a relative path, or a base is encrypted, QEMU names the top image by the options of the whole chain. It cuts that name off at 4,095 bytes. The fence parsed the file's path out of that name, and took the whole text for a path when that failed.

**Fix.** The fence asks the node that has each image's bytes for its name. The inventory still uses the names of `query-block`, since it only compares them, and the last release does so too.

The revival of an encrypted qcow2 read the id of its secret from the same name. It now reads the node's options.

**Tests.** `tests/qemu/test_long_chains.py`, and the long chain in `test_any_qcow2_waits_until_its_tables_can_be_read_again`.
