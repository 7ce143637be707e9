# libvirt gives a shared image back to root if it has not ended the source itself

**Partly fixed.** A domain that cannot have its disks is no longer said to have moved well. Cost: such a move ends up to 5 s later. The package's hook keeps libvirt from the image. A pool's volume is still root's for a moment.

Found by an independent tester.

**How it showed.**
- The source's QEMU died after the save. The destination could not open the image for writing, and the guest stood still until somebody ran `chown`. The source said "Moved", and its watch exited with 0.
- virsh died before its last step, so the source's QEMU was told to quit. The image of the running domain became root's. An open file on a local disk still works. On NFS it may not, which was not tried.

**Cause.** libvirt leaves the owner of a shared image alone only if it ends the QEMU itself, as migrated. The lab's domains hid that by `relabel='no'`.
The success was told because under libvirt the adapter's resume did nothing, and the disks were taken only afterwards.

**Fix.** That resume now takes the disks. If it cannot, the move says `ARRIVED STOPPED` and a watch exits with 17. The guest runs once the owner is put right.

**Second fix.** Code in QEMU cannot change a file's owner, but [the hook](../../../packaging/libvirt/hook) can. If the domain's log says that it was saved and has not stayed, the hook notes the images' owners as the domain stops, and puts them back once libvirt has done.

**Third fix.** That left the moment between the two, in which a write over NFS may fail. Nothing that QEMU can say makes a libvirtd without a job end it as migrated, but libvirt passes over a file on a read-only mount.
So for that moment the hook mounts each file of the XML over itself, read-only. Whoever has it open notices nothing. The next call of the hook for that domain takes the mount away, also if libvirtd has died in between. Cost: a domain that shares the image and starts on that host just then cannot open it for writing.
If the mount is refused, the second fix still holds. It was not tried under AppArmor, nor on NFS.

**What is left.** A pool's volume and the firmware's variables are found only in the logged command line, and not once that has been rotated away. QEMU can write to that log, so root mounts nothing on its word, and they have only the second fix. A block device is each host's own node, and needs neither.

**Tests.** `test_a_domain_that_cannot_have_its_image_is_not_said_to_run` and the four after it, of which the last is expected to fail.
