# libvirt gives a shared image back to root if it has not ended the source itself

**Partly fixed.** A domain that cannot have its disks is no longer said to have moved well. Cost: such a move ends up to 5 s later. The image's owner still changes, unless the disk has `relabel='no'` or `dynamic_ownership` is off.

Found by an independent tester.

**How it showed.**
- The source's QEMU died after the save. The destination could not open the image for writing, and the guest stood still until somebody ran `chown`. The source said "Moved", and its watch exited with 0.
- virsh died before its last step, so the source's QEMU was told to quit. The image of the running domain became root's. An open file on a local disk still works. On NFS it may not, which was not tried.

**Cause.** libvirt leaves the owner of a shared image alone only if it ends the QEMU itself, as migrated. The lab's domains hid that by `relabel='no'`.
The success was told because under libvirt the adapter's resume did nothing, and the disks were taken only afterwards.

**Fix.** That resume now takes the disks. If it cannot, the move says `ARRIVED STOPPED` and a watch exits with 17. The guest runs once the owner is put right.

**What is left.** Code in QEMU cannot change a file's owner. A source that did not quit would be left for `virsh destroy`, which is no ending as migrated either. No cure was tried.

**Tests.** `test_a_domain_that_cannot_have_its_image_is_not_said_to_run`, and `test_a_domain_keeps_its_image_though_virsh_dies_before_its_last_step`, which is expected to fail.
