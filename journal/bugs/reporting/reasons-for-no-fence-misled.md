# The reasons for "no fence" misled, and a local disk got no warning

**Fixed.** Cost: one `statfs` for each writable image at the attach and before a pause.

Each VM on RBD was listed with `opening json:{"driver": "raw", ...}: No such file or directory`, which reads as a missing disk. A VM on a local disk was listed as fenced until it had moved.

**Cause.** The fence opened QEMU's name for a network disk as if it were a path. And a local image takes a mark and a lock as a shared one does.

**Fix.** RBD [has a fence](../../decisions/fence-in-rbd.md). Any other such disk gives `it has a disk by nbd, and only files and RBD images can keep a mark`, which also keeps a URL's password out of the listing.
A QEMU whose writable images are all on ext4, XFS, Btrfs or tmpfs, with no fence directory, tells its agent. `list --vms` and `check` then warn, and the JSON has `fence.local_disk`.

**Weighed, and not built.** Listing that VM as having no fence. The host may export the file system, and the agent decides by that answer whether to leave boots to the fence. So the warning travels with the facts, which decide nothing.

**What is left.** A VMM other than QEMU, or a local file system of another type, gets no such warning.

**Test.** [test_fence_reasons.py](../../../tests/fence/test_fence_reasons.py).
