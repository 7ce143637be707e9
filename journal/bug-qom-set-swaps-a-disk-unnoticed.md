# `qom-set` swaps a disk behind the comparison of the disks

**Open.** An independent tester found it, in what [the cure for changed media](bug-medium-changed-back.md) had left. No fix has been tried.

**How it shows.** `qom-set` of a disk's `drive` is accepted at a waiting destination, and at the source in the pause. The move says `completed`, and the VM runs on another disk than it last had at the source. A change of medium at a waiting destination is refused. QEMU 7.2 and 10 do the same.

**Cause.** The destination takes its inventory as it begins to expect the VM, and the source as it begins to pause. `qom-set` is watched, but is not among the commands that are held from then on.

**Test.** `test_a_disk_is_not_swapped_once_the_disks_are_to_be_compared` is an expected failure.
