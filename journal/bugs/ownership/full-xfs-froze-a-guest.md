# On a full XFS a guest froze in its move, and could not boot

**Fixed.** Cost: QEMU's own migration writes each mark once more in its pause. While the storage is full, the VM is listed as unfenced.

With a preallocated image on a full XFS, `virsh migrate` by QEMU's own migration hung with the guest stopped on both hosts. So did a move by pageferry whose storage filled in the pause. Other moves failed, and boots were refused.

**Cause.** The fence assumed that a mark which exists needs no room. That holds on ext4. XFS reserves blocks for every change of an attribute. And `cont` only read the mark, so the write first failed where QEMU can no longer be told no.

**What a full XFS allows,** tried on a loop device:

| | |
| --- | --- |
| Rewriting the attribute, with the same size | `ENOSPC` |
| Adding one of one byte | `ENOSPC` |
| Removing it | `ENOSPC`, so the documented way out did not work either |
| Setting the file's times, and taking locks | Work |

**Fix.** A QEMU whose image can be opened and locked, but takes no new mark, goes on. It keeps the VM's lock while it runs, and the thread that renews the lock writes the mark once there is room. Until then it touches the image, which [a paused copy notices](writer-leaves-no-mark.md) if the run has lasted 2 s.
A boot is still refused where the missing write could leave another copy fresh: beside a fresh saved state, or on an image that QEMU does not lock. `cont` now rehearses the writes that the start needs, so it fails where it used to hang.

**Weighed, and not built.** Blocks kept past the image's end and freed on demand: a neighbour that is waiting for room takes them first, and it changes the user's file.

**A hole that this opened.** A file from `virsh save` stayed fresh if its restored domain ended before there was room, so it could be restored again on changed disks.
A restore is now refused while no mark that names a fresh saved state takes a write, as a boot is. Nothing is lost, since the file stays. A domain that was restored paused is held to the same rule until it has run: its resume and its moves fail.

| not chosen | why |
| --- | --- |
| To set the image's time of access a year ahead, with the state's digest in the nanoseconds | Built, and deleted. It let the first restore through, but only the image's owner can set such a time, and `strictatime` or a `touch` erases it. A test restored the file twice in both of the first two ways |
| To refuse a saved state if the image was modified after the save | A `touch` or `qemu-img snapshot -c` in the days that a domain lies saved would refuse a sound one |

**A wrong guess.** We believed that a restore cannot be told from QEMU's own migration, whose guest has nowhere else to go. The fence cannot tell them apart, but libvirt's proxy already did: only in a restore does QEMU take its disks before the load.

**Found by the new test,** on any storage. A stream is named by the guest's stopped clock, so a domain that is restored paused gives its own streams the name of its file. If such a migration failed and the domain was resumed, the fence forgot that name as it does a snapshot's, and the file could be restored again. It now keeps it.

**A state that was *saved* on full storage** got no entry, and a mark refuses only a copy that it names. A test restored that file twice. Such a save is now refused before it begins, and the guest runs on. A migration still goes ahead: libvirt sets `pause-before-switchover` for each, and never for a save. A dump and a snapshot of memory look like a save, and are refused too.
To name the state at its first restore instead would have refused each snapshot's second revert, and let the file run after a fresh boot.

**What is left.** A VMM other than QEMU still waits or is refused.

**Tests.** [test_fence_on_full_xfs.py](../../../tests/fence/test_fence_on_full_xfs.py), on a real XFS.
