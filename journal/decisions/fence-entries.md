# The fence names a copy before its guest runs

## The problem
[The fence](fence.md) listed pauses of moves. Independent testers ran stale copies that had stood still for another reason, or whose refusal was forgotten, and had a sound copy refused by an old mark.

## When a copy gets its entry
| option | |
| --- | --- |
| At a move's pause | As it was. A stopped guest has none |
| At every stop | A host that has lost its lock writes late, and passes for fresh. The model finds that. A stop for an I/O error would also need the storage just when it fails |
| **With the write that notes its run** | Chosen. A stop writes nothing, and nor does a plain `cont` |

An entry is kept until its copy is saved. Others may then hold that state, so the next run or pause draws a new one.

## Which entry a full mark drops
Every boot now adds one. If the oldest went, a supervisor's 32 boots would push out a state that a keeper still holds (`BUG_OLDEST_ENTRY_IS_DROPPED`).
So stale entries without a digest go first: their one holder has seen them, and can tell that they were pushed out. That is not so for 17adea34, whose entries are therefore spared.
[Among VMs that share a disk](../bugs/ownership/crowded-mark-strands-a-vm.md), each gives up its own surplus before the quietest gives way.

## Numbers
Each place draws its own. With one number for all, a clone that had been booted and was then plugged into its original would have called that stale.
A number is even, and has a serial in its upper half. One bit says that [the VMM locks the whole image](../bugs/ownership/failed-resume-lets-a-boot-in.md). 17adea34 draws odd ones and only compares them, so the format is unchanged. A counter was once rejected because it is copied with an image. This one decides only whether a missing entry was pushed out, where every full mark used to refuse.

## Entries that are no copy
The format is frozen, but every digest of a state is odd, and 17adea34 only compares digests and makes entries stale. So even ones say other things:
[the disks as waiting boots have read them](../bugs/ownership/waiting-boot-has-old-tables.md), [a lock that is lent](../bugs/ownership/failed-resume-lets-a-boot-in.md), and [what lay below at a save](../bugs/ownership/boot-below-a-snapshot.md). A full mark drops them first once they are stale, but for [the time of the latest save](../bugs/ownership/mark-forgets-a-state.md), and [the time at which a VMM entered the mark](../bugs/ownership/unfenced-vm-is-recorded-as-fenced.md).

## Gaps that were weighed and left
| gap | the cure, and why not |
| --- | --- |
| A managed VMM other than QEMU is not refused a boot | It attaches with its guest running, so it could only be paused for the other's lock. After a migration by its own means that lock is the source's, and the true VM would be paused |
