# A boot is left to a fence that cannot refuse it

**Partly fixed.** Cost: one more entry in the mark for each VM, and a number in the record. A boot needs an operator's word while a host on the VM's way is silent, if the source died before the pause.

Found by two independent testers of [the record of a departure](../../decisions/one-record-of-a-departure.md). The fence's directory was unmounted before a move, or the destination had none, or the source booted the VM before it had mounted it. That boot got in while either agent was down, and both copies ran.

**Cause.** The record said "fenced" on the word of the VMM that had left. But what counts is whether the VMM that boots shares a fence with the one that runs.

**The first fix** asked the source's VMM again as the move began and ended. That stays, for a pause that could not be marked.

**The second.** The mark has the answer: a saved state is fresh there until a run is noted. So a boot that finds a fresh saved state, or no mark, knows that its fence has missed the last run. It tells the agent, and the record becomes that of a VM without a fence. This also covers storage that only seems shared.

**The third,** for two finds of that fix's tester. Any old mark with a run in it passed, as one below the mount point. It now has to have a saved state of the record's own move, or one of the last release's library, which names none. And a VM that was moved while stopped leaves its saved state fresh, so its failover needed an operator's word. A QEMU that gets the VM and does not start it now adds an entry that says so, and makes nothing stale.

**Two bugs in that,** which its tester found. An image that a snapshot or a mirror has made since names no earlier move, so a sound failover was refused. Only the directory's mark has to name it now. At first any run on an image counted, and the tester then booted the image that a mirror had left behind. So an image has to have seen some move. One that the VM got after its last move needs an operator's word while a host is silent, and a former one that has seen a move still passes: no mark tells which of two moves came first. And a full mark dropped the entry of a stopped arrival first, and now keeps the latest.

**A wrong guess.** That the destination had to tell the source, for which the wire has no field.

**The fourth,** since that rule was wrong both ways. It refused a failover after a snapshot or a mirror, whose new image had seen no move, and after 32 moves with a directory, whose mark had forgotten the record's move. And it admitted a boot on a former image that had seen any move.
One fact decides: has a VMM kept this mark since the VM left? The record now has the time at which its move began, and a VMM notes the time when it first enters a mark other than by a state that the mark names. That is a boot or a new image, so an ordinary move writes nothing more. A full mark has the time of the latest save already. A mark passes if it names the record's move, or has a later time. QEMU lists its disks again within 2 s of a job's end, so a mirror's image gets its mark without a `cont`.

| not chosen | why |
| --- | --- |
| A random identity that is copied to each new image | A former image has it too |
| The record's own move on an image or a backing image | A mirror's image has neither, and nor has a full mark |
| A counter that the VM carries from mark to mark | It needs no clock, but the agent would have to get it from the VMM, which b1b81e6d's cannot tell |
| The entry for the time of a save, for both | b1b81e6d refuses a state that the mark does not name if that time is later than the move's start. A new kind of entry refuses nothing there |

**The fifth.** An image that a mirror had left *after* the departure named the move, and so passed. To write to it seemed to need a wait for storage that may be hanging, which is often why it was left. But nobody has to wait: a thread of its own adds an entry that says "left", and that holds until the VM's next copy there.
An image is left once it is neither a disk nor in a backing chain. So a mirror, a commit, a stream and an unplug leave one, and a snapshot or a cancelled mirror does not. A stale copy writes nothing, nor does a QEMU that has closed its disks to exit. The write is dropped if the VM has come back to the image first.
The entry makes no copy stale. It only has the boot ask the other hosts, as a VM without a fence does. b1b81e6d passes over it.

**A bug in that.** QEMU looked for the end of a job only while the guest ran. So a stopped guest that was mirrored back onto a former image left that marked "left" until its `cont`, and a failover needed an operator's word. It now looks whenever it holds its images and no move is saving it. That also marks a stopped guest's new image, and its former one as left.

**The sixth.** The entry came up to 2 s after the job's end, by the image's path. By then libvirt had closed an RBD image. It may also have given a file back to root, though in four runs on a crowded machine the entry came first, which was not traced. And no domain's boot looked for it.
Now `blockdev-del` lists the disks first, and waits up to 1 s for the entry, which goes to RBD through QEMU's open handle. A domain's boot [looks at its marks](unshared-fence-passes-for-one.md). The cost is that wait, under QEMU's big lock, if the old image's storage hangs. To close the image would then wait as well.

**The seventh.** The entry was tried once, and an image is often left because its storage has failed. A file is now tried every 2 s for as long as that QEMU lives, unless libvirt has taken it away. The try goes by the number of the VM's latest entry, and no longer by their count, since a new file may have that path by then.

**A wrong guess.** That `drive-mirror`, which closes an RBD image without any command, lets a boot in there. A cure was built that wrote the entry in `rbd_close()`, and its test passed without it: `pageferry run` leaves no boot on RBD to the fence while a host is silent. The cure was taken out again.

**What is left.** The QEMU that has left the image may end, or hand the VM on, before the storage is back. Then nothing that knows of the change can reach the image, and the boot cannot reach anything that knows: the image has the same bytes as after a host's death, where a failover must get in. The same holds for an RBD image whose cluster has failed. After `drive-mirror`, which libvirt does not use, a file's entry still comes up to 2 s late.
A clock matters only if it is wrong by more than the time between the departure and the change of image. A record that b1b81e6d's agent wrote has no time, and keeps the third rule. An image that only b1b81e6d's library has marked since the departure has none either, and needs an operator's word.

**Tests.** `test_a_vm_that_has_lost_its_fence_leaves_as_one_without` and the two after it, `test_no_boot_on_an_old_mark_below_the_mount_point` and `test_the_failover_of_a_vm_that_was_moved_while_stopped` in [test_departures.py](../../../tests/boot_guard/test_departures.py). [test_failover_after_changes.py](../../../tests/fleet/test_failover_after_changes.py), [test_libvirt_fence_follows.py](../../../tests/libvirt/test_libvirt_fence_follows.py), `LeftImageTest`, and `ABootFindsTheLastRunAfterAnyNumberOfMoves`.
