# Many disks in the pause

## The problem
With 64 raw disks our pause was 143 ms, against 40 for QEMU's own postcopy. With twelve RBD disks it was 143 against 38. The limit was 1.5 times QEMU's, with no check dropped.

All figures are `pause_ms` of `./dev bench storm lab/storm/calm.json --qemu-without-tls --vcpus 8 --memory 256MiB --disks 64 --disk-kind raw`, under libvirt 11 and QEMU 10. The runs had 22 cores to themselves, but other work shared the machine's memory and its one ext4 disk.

## Where the time went
The first guess was the 73 calls for each disk, and so that checks would have to move ahead of the pause. Nearly all have to stay: each asks what has happened *since* the source stopped. And they are cheap, at some 20 µs a step and disk. What cost was this:

| | |
| --- | --- |
| Work that grew with the square of the disks | To learn whether QEMU's lock on an image was our own, the fence looked at every descriptor of the process, for each image. And it compared each name with all others by `stat()`, twice in the last `cont` |
| One `fsync()` after another | Each made the file system commit |
| `query-block` | The last `cont` had QEMU describe all disks and parsed that, twice, only to learn their names |
| A lock that was let go of for a millisecond | Under libvirt the run is marked before libvirt's `cont`. In between, the fence let go of all locks, and then took and read all again |

## What each change gained
| after | 64 raw files | QEMU's own in turn | 12 on RBD | QEMU's own |
| --- | --- | --- | --- | --- |
| nothing | 143 | 40 | 143 | 38 |
| Steps side by side on 17 threads, one listing of descriptors, names compared first | 76 | 40 | | |
| Disks listed from QEMU's graph, and a node's name read without a description | 53, 55, 57 | 35, 37, 41 | 63 | 38 |
| 32 threads, and RBD images read side by side | 47, 55 | | 60 | |
| The lock kept until the `cont`, and all marks written before any is flushed | 48, 51, 53, 59, 62 | 33, 38, 39, 43, 49 | 61 | 47 |

Each number is one run. The third row also has the first work on the vCPUs' rounds, which was worth about 5 ms by the steps that it touches. The last two rows are within the noise of each other. By timers inside QEMU, the last removes 2 to 3 ms of steps on files and 9 on RBD.

With 500 µs added to each call on a file, one run each took 2,631 ms before and 781 at the third row, against 500 for QEMU. With 64 qcow2 images it was 230 and 252 before and 175 at the second row, against 140 and 143. On a quiet machine, and before the last row, 64 qcow2 images took 150, 157 and 163 ms, against 152, 162 and 165.

## What keeps the checks as strong
- **The first image's lock is taken alone.** Two VMMs that each took half of the locks would both let go, and might do so for ever. Only looks and flushes go to all images from the start.
- **The old listing of descriptors is only a guess.** A yes is confirmed on that descriptor, and a no needs a new listing.
- **A read past QEMU can only say yes.** If it fails, QEMU's own read decides, with its retries.
- **The lock is kept for 100 ms,** and another VMM waits 200 for one. A plug, a write or a move ends that at once.
- **No thread is waited for.** While QEMU saves a VM, its `pthread_create()` waits for room. Ours would have waited there for each other, so they are exempt, and all end if one cannot be had.

## Not built
| | why |
| --- | --- |
| The destination's look at its disks beside QEMU's load, for about 3 ms | Both need QEMU's big lock, and a state would be loaded before its disks are known to be the right ones |
| QEMU's coroutines for the reads | One way for all drivers, but QEMU would start up to 64 workers, and aborts if it cannot |
| Taking qcow2 images side by side | It is QEMU's own work, at about 1.3 ms an image under both movers, and needs its big lock |

## What is left
Without disks our pause was 23 and 27 ms. Of the 25 ms that 64 disks add, about 8 are libvirt's `query-block` at the destination, which QEMU's own migration pays too. The flush takes 4 to 9, the two surveys 5, and the fence's other steps 4. To reach QEMU's own pause, the save, the carrying and the load have to overlap.

## What may differ on a real host
No real NFS or CephFS was timed. The slow storage is a preloaded delay on each call, and lets any number overlap, which a server may not. Ceph had one OSD in memory, on the same machine. With locked memory, each of the 31 threads has its stack of 8 MiB filled as it starts.
