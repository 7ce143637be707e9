# A fence on shared storage

> **Partly replaced.** A copy now gets its entry [before its guest runs](fence-entries.md), and not only at a migration's pause. [RBD images](fence-in-rbd.md) now have a fence too.

## The problem
Whether a VM has run since a copy of it was paused is a fact about its disks. The agents inferred it from what two hosts happened to see, and each round of testing found another boot that they had missed.
An independent test of 7d03e6b5 ran a VM twice in nine ways: by a boot on a third host (two), without a note, beside a paused VMM, by a restart after the handover (two), and by a wrong `take-over`, `take-back` and `retry`.
Failover software boots VMs elsewhere just when a move is stuck, so this has to be expected at 8,000 hosts.

## Where the fact could live
| option | | |
| --- | --- | --- |
| QEMU's image locks alone, or virtlockd | Tried in that test | They are released in the pause, and forget a run that has ended |
| sanlock's versioned leases | Not tried | It would work, for those who run sanlock |
| etcd | Not tried | It puts a quorum into every blackout, and hosts outside a fleet have none |
| The image's mtime or ctime, unchanged since the pause | By reading | It needs no write. But libvirt's relabelling changes the ctime, a destination that takes a qcow2 and gives it back may change the mtime, and NFS sets both late. Each would refuse a rightful resume. And a run that has yet to write leaves no trace |
| A link `VM.N+1` in a directory, made exclusively, with N in the saved state | A prototype closed all nine ways | It needs a setting, links pile up, and it ended the VMM of a stale copy. A released VMM would get N as part of its own state, and could not load it |
| The same as an attribute of the image | Designed | No setting. But counters are copied with an image: a clone or a restored backup that has been booted more often refuses a rightful copy. Binding them to the inode and to a clock mended each case that was thought of, with one more rule each |
| A token for each pause, which a start removes | Designed | Nothing piles up, but a missing token means both "stale" and "other storage" |
| **A list of pauses, each known by a digest of its state** | Chosen | See below |

## The choice
The mark lists the last 32 pauses, and says of each whether the VM has run since. A copy is refused only if the mark names it.
- **Nothing travels.** The destination hashes the state that it was sent. So the wire, the agents, the released library and QEMU's state are as they were, and a VM can pass through hosts without a fence.
- **Only positive evidence refuses.** A mark that was copied, restored, garbled or lost names no present copy. That covers block migration, clones and backups without a rule for each.
- **It never grows,** and is rewritten in place under a lock. Exclusive creation was not needed: a boot beside a running VM takes a lock anyway.
- **An attribute needs only the right to write the image,** which an unprivileged QEMU has. A file beside the image would need its directory.
- **The run is marked at the last moment,** just before the ledger's note of it. Marked at the load or the handover, a destination that died without running would take the source's copy with it.

Every writable image gets the mark, since nothing tells which are shared. QEMU holds no lock of ours on an image while it runs: the open file would keep an unplugged volume from being unmounted.
It holds the directory's lock only while the guest runs. Otherwise its own migration, whose source outlives the destination's `cont`, would be refused.

## Storage that fails
| | chosen | the other way |
| --- | --- | --- |
| It hangs | Wait | With a timeout, slow storage would let a stale copy run |
| It answers with an error | Go on, and list the VM as having no fence | To wait would keep a VM paused for good over a directory that has gone. The agents' own guards still hold |

## Wrong guesses
- The first design noted a pause only with its digest, after the save. QEMU lets go of its locks before that, so a boot in between would have marked nothing. The model finds this as `BUG_PAUSE_IS_NOTED_LATE`.
- A save that could not get the lock was to go on without its digest. The destination would then not have found its pause: `BUG_SAVE_GOES_ON_WITHOUT_LOCK`.
- A VM that arrives paused can move on without ever starting, and would have become a fresh copy: `BUG_STALE_COPY_MOVES_ON`.
- The ledger was to note a run before the mark, so that the mark could never refuse a copy that the agents fall back on. An independent tester hung the destination's storage, killed its waiting VMM, and lost the VM. In the other order the worst is a copy that is refused and kept.
- Every look was to take the lock, which also empties an NFS client's cache. A destination whose storage hung in that look kept a healthy source from resuming, and a lock of 3.5 s used up the source's tries. A look now locks a byte that nobody waits for, and a fresh copy waits for the lock.
- The fence was expected to replace the notices, the hook's notes and the rules on namesakes. They are all that a VM without a fence has, and a released library keeps none, so nothing was deleted.

## What it costs
The destination's figure for the blackout, in ms, of 16 MiB VMs on loopback. Each cell is the median of 40 moves in each of three runs, with the three ways taking turns. The storage was local ext4 on a machine with twice as many busy threads as cores.

| | no fence | on the image | in a directory |
| --- | --- | --- | --- |
| the stand-in guest | 2.95, 2.86, 3.05 | 3.12, 3.17, 3.06 | 5.75, 8.19, 5.56 |
| QEMU 7.2 | 17.0, 16.8, 15.8 | 20.0, 15.6, 16.6 | 31.1, 23.6, 21.0 |

Alone, the fence's three steps in a blackout took a median of 0.08 ms on an image, with 512 KiB of state to hash twice, and 0.11 to 0.12 ms at p99. In a directory they took 1.0 to 1.9 ms, and 12 to 16 ms at p99, nearly all of it in two synchronous writes.
Those are there because a host that crashes must not lose its mark while the guest's own writes have landed.

No network file system was at hand. There each of the three steps opens, locks, reads and closes the file, and two write it. That is up to some 17 round trips for each disk, and the disks take turns. Under libvirt two more steps only read.

## What it cannot do
- Hosts that share nothing have no fence, and none is possible: an unseen boot looks just like none.
- A QEMU without today's adapter, or a tool that writes the image, leaves no mark. Nor does a boot under another name. See [that bug](../bugs/ownership/writer-leaves-no-mark.md).
- A state that is loaded only after 32 later pauses is no longer named, and is [refused by its age](../bugs/ownership/mark-forgets-a-state.md), if that is known.
- A VMM that is killed between the mark and the guest's first instruction has made the other copies stale. They are kept, and an operator can remove the mark.
