# A file server's lease on a marked file failed a boot

**Fixed.** Cost: none, unless there is a lease. The open then waits as QEMU's does.

With a lease on the image or on the VM's file in the directory, a boot or a `cont` said `the fence of db1 cannot be used ... Mend that storage`. QEMU alone waited 50 ms and booted.
The lease was a test program's. By reading, Samba and Linux's NFS server take such leases on a host that also serves the files.

**Cause.** The fence opened its files with `O_NONBLOCK`, which turns the wait for a lease into `EAGAIN`, and took that for failing storage. The flag guarded against a FIFO, which the `stat` before it refuses already.

**Fix.** The flag is gone.

**Test.** [test_fence_on_busy_storage.py](../../../tests/fence/test_fence_on_busy_storage.py).
