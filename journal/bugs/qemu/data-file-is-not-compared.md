# A qcow2's external data file is not compared

**Open.** Found by the tester of [the comparison of disks](../../decisions/comparing-disks.md).

**How it shows.** A base's `data_file` is replaced by a rename. The move completes, and the guest reads the other data.

**Cause.** `storage_of` follows only a node's primary child, which has the tables.

**Test.** The last in [test_qemu_image_limits.py](../../../tests/test_qemu_image_limits.py) is expected to fail.
