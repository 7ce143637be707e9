# A guest was moved onto a base that differs between the samples

**Partly fixed.** Cost: each QEMU reads every read-only image on its host's own storage once, at 33 MiB/s or less until a move asks. A move begins only when both have done so, first the source and then the destination.

Known from [the design of the comparison](../../decisions/comparing-disks.md). A test then changed one byte of a host's own base, raw or qcow2, and the dry run said that the VM fits.

**Cause.** Samples that agree were taken for the same data.

**Fix.** Two files of a read-only image are the same only if [a hash of all that a guest would read](../../../src/vmm/qemu/disks/base_reader.h) agrees. It goes by sectors of 512 bytes, and leaves out zeros where nothing lies below, so format, clusters and holes do not matter.
Each QEMU begins as it starts.

**Wrong guesses.**
- That the list of a qcow2's clusters was no weaker than the file's length. A tester moved a VM onto another build of a compressed base.
- That every move would have to read every base, since neither end knows the other's file. The file system tells: another host can only have a copy of a local file, and mostly has the very same one on a network. So those are not read, and pass only as the same file, or with the same length, time and samples.

**What the fix brought.** Independent testers found all of these.

| what they saw | cause | cure |
| --- | --- | --- |
| A move that used to work failed while its source was still reading. A dry run said that any base fits | The source told its disks at once, and only the pause noticed what was missing | A description may say what the VMM has yet to do. The agent then asks again, and the move waits in its first phase, says for what, and can be cancelled. That time does not count against `migration.peer_timeout`. A dry run names it as an obstacle |
| A waiting QEMU took no cancel and no dry run | It waited inside `describe`, on the thread of all callbacks | The same |
| The failed move told of a second of blackout | Only a pause that had worked said when the guest stopped | One that fails says so too. What is still counted is the way back, from that failure until the VMM has answered the resume |
| Nova touches its bases, which made a hash unknown in mid-move. Our first cure kept the last hash if length and samples were the same, so an overwrite passed for a touch | Times and samples cannot tell the two apart | During a move inotify watches each such base. A hash is kept only if attributes have changed and nothing was written. A write ends it even if the time is put back |
| A base with `preallocation=metadata` was read over all its virtual size | Its clusters are holes of the file | Those are passed over |
| A source saved a state that said "still reading", which no `retry` could load | | It fails before the guest stops |

**Not chosen.** To keep the hash in an attribute of the base, for the next QEMU. Any tenant's QEMU could then falsify it for all. To watch for a QEMU's whole life: a user has 128 instances of inotify, and the dirty log needs one too. A dry run's watch does last until that QEMU's next move has ended.

A later tester's touches came while the samples were read, and their event was used up before their time had been seen. It is now remembered for the whole move.
And the reading of a touched base began only after its samples. On a slow disk the description went without either, and the move failed at its pause. Readings now begin first.

**Limits.** The kernel reports `touch -m` as a write, and [a file that was open for writing counts as written](silent-write-passed-for-a-touch.md). Such a base is read again at once. A pause that comes before the end of that waits a second, and then the move fails. A read-only disk that is not shareable, and that somebody keeps writing, holds its move in the first phase until that is cancelled. An agent of the last release does not wait, so there the move can still fail.

**Tests.** `test_nor_onto_a_hosts_own_that_differs_in_any_one_byte`, the six after it and the last three of [that file](../../../tests/qemu/test_qemu_image_limits.py), and `SameDisk.HasNoOtherBaseUntilAllOfBothHasBeenRead`.
The two expected failures were replaced, since their move now waits and does not fail. The test of a copied base under libvirt had been opening the very same file: libvirt leaves the chain out of the XML in which it replaced the name.
