# libvirt gives a shared image back to root if it has not ended the source itself

**Partly fixed.** A domain that cannot have its disks is no longer said to have moved well. Cost: such a move ends up to 5 s later. The package's hook gives the image back to QEMU's user. It is still root's for a moment, unless the disk has `relabel='no'` or `dynamic_ownership` is off.

Found by an independent tester.

**How it showed.**
- The source's QEMU died after the save. The destination could not open the image for writing, and the guest stood still until somebody ran `chown`. The source said "Moved", and its watch exited with 0.
- virsh died before its last step, so the source's QEMU was told to quit. The image of the running domain became root's. An open file on a local disk still works. On NFS it may not, which was not tried.

**Cause.** libvirt leaves the owner of a shared image alone only if it ends the QEMU itself, as migrated. The lab's domains hid that by `relabel='no'`.
The success was told because under libvirt the adapter's resume did nothing, and the disks were taken only afterwards.

**Fix.** That resume now takes the disks. If it cannot, the move says `ARRIVED STOPPED` and a watch exits with 17. The guest runs once the owner is put right.

**Second fix.** Code in QEMU cannot change a file's owner, but [the hook](../../../packaging/libvirt/hook) can. If the domain's log says that it was saved and has not stayed, the hook notes the images' owners as the domain stops, and puts them back once libvirt has done.

**What is left.** The moment between those two, in which a write over NFS may fail. No hook runs in libvirt's place, and nothing that QEMU can say makes a libvirtd without a job end it as migrated. A pool's volume and the firmware's variables are found only in the logged command line, so not once that has been rotated away.

**Failed attempt.** libvirt passes over a file on a read-only mount. So in 8d7cc17c the hook mounted each image over itself, read-only, for that moment, and the test passed.
An independent tester then had two domains that share a volume end at once. One mount covered the other, which stayed for good, and no domain with that volume could start on that host.
A lock, and leaving a file alone that was read-only already, passed those cases. But any mount that is left behind is worse than this bug, and neither AppArmor nor NFS could be tried. So it was taken out again.

**Tests.** `test_a_domain_that_cannot_have_its_image_is_not_said_to_run` and the three after it, of which the last is expected to fail.
