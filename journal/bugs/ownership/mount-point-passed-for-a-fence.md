# The fence's empty mount point passed for a fence

**Fixed.** Cost: a host that has `/var/lib/pageferry-fence` with nothing mounted there boots no VM. Each opening of a mark there takes three more `statx` calls, none of which asks the storage.

A host whose mount had failed kept its marks in the directory below. Both hosts called the VM fenced, and it ran twice.

**Cause.** The directory counted if it existed.

**Fix.** The usual directory counts only if it lies on another mount than `/var/lib` and `/`. That is asked at each opening, so a mount that comes or goes later is followed, and an old mark below the mount point is never read.
Without the mount a boot is refused. A VM that is here or arrives goes on, and is listed as unfenced, since to refuse it would strand it.

**Weighed.** A list of network file systems would refuse one that it does not know, and pass the root of a diskless host. To demand a mount's root would refuse a link into a shared mount.
To refuse only the boots of VMs without marked images comes too late: QEMU may write a disk as it opens it, and the disks are known only after that.

**What is left.** A local directory that is mounted there passes, as a container's volume does. [A move shows that](unshared-fence-passes-for-one.md).

**Tests.** [test_fence_mount_point.py](../../../tests/fence/test_fence_mount_point.py).
