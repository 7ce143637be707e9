# Under QEMU after fa98b1fa: the pause, a client's gap, and a storm with 255 vCPUs

All ran on a quiet machine of 32 cores with shadow paging, under QEMU 10 and libvirt 11. The programs were those of 68fcaf2e, with a few trace points
and the first form of the new order of precopy added. Later cures of the disks and the fence are not timed here. Every read was right. Times are in ms, and a star marks a void run.

## What the cures in the adapter cost
`./dev bench storm lab/storm/calm.json --mover pageferry --other-bin RELEASE/build/release/bin`, four times each in turn. The disks are qcow2 files on shared storage.

| the pause | fa98b1fa | now | medians |
| --- | --- | --- | --- |
| 255 vCPUs | 58.1, 74.0\*, 57.8, 57.6\* | 56.2\*, 62.7\*, 55.9\*, 62.1 | 58 and 59 |
| Of that, carrying the state | 25, 21, 25, 22 | 22, 23, 18, 21 | 24 and 22 |
| 8 vCPUs and 64 disks | 195\*, 159, 157, 176\* | 167, 171, 183, 172 | 168 and 172 |
| Of that, the handover, in which QEMU takes the disks | 136, 115, 110, 126 | 115, 122, 125, 122 | 121 and 122 |

**No cost is shown.** Both differences are well within the runs' spread. If void runs are left out, the pause is 4 ms longer with 255 vCPUs, by one run against two, and 13 ms longer with 64 disks, by four against two.
Not timed: disks that are copied, block devices, RBD, and a domain on private small pages.

The state is copied three times less than in fa98b1fa. A profile had put those copies at about 3 ms for a state of 0.9 MB. The row on carrying does not prove that gain.

## PostgreSQL's longest gap
`./dev bench libvirt --postgresql --runs 12`, in turn. The guest runs under TCG.

| | each move | median | worst | the pause, median |
| --- | --- | --- | --- | --- |
| pageferry | 192, 178, 149, 125, 161, 214, 152, 185, 115, 221, 127, 147 | **156** | 221 | 66 |
| QEMU's own postcopy | 196, 239, 161, 192, 314, 112, 236, 112, 167, 254, 174, 221 | 194 | 314 | 61 |

The ratio is 0.80, where it was 1.16 to 1.36. The limit is 1.0 and the aim 0.7. The cure was [the table of descriptors](../bugs/qemu/resume-waited-for-the-descriptor-table.md).
Moves differ by 100 ms and more, so twelve of each do not show that ours is the shorter gap, and a smaller batch may give a ratio over 1.

| our pause, by the medians of its steps | ms |
| --- | --- |
| QEMU sets its migration up, hears from libvirt, and writes the state | 15.5 |
| The state passes through the library and both agents, and the disks are checked | 11.7 |
| QEMU loads it | 23.2 |
| The offer, and libvirt's five questions before `cont` | 7.6 |
| The handover, the disks and the fence | 5.0 |

**What stands in the way of 0.7.** About 90 ms of our gap come after the resume, when TCG translates the guest's code anew under either mover. So the aim needs a pause of about 45 ms. These leads were seen on a shared machine, and not built:
- Of a load of 31 ms, 12 were QEMU's page faults on fresh heap and ROMs. Touching the heap beforehand would rest on when glibc trims it.
- QEMU's monitor reads one byte for each turn of its loop, which took 12 µs. The commands in the pause have about 700 bytes. A cure would have to patch QEMU's chardev.

## A storm of 5,000 faults
thick's backlog mostly crosses the link during the pause. [wide](../../lab/storm/wide.json) has twice its writers: `./dev bench storm lab/storm/wide.json --mover pageferry --keep-logs DIR`. The floor is `explain`'s.

| faults | p99, in the guest | by the agents | floor | pages at once, and KiB that each lacked | slowest | late, s | pause | total, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,490 | **14.3** | 13.1 | 12.1 | 235, 147 | 24 | 0.21 | 98 | 7.0 |
| 5,604\* | 16.2 | 14.2 | 12.1 | 232, 150 | 29 | 0.21 | 97 | 7.0 |
| 5,094\* | 20.0 | 16.3 | 11.4 | 226, 144 | 43 | 0.24 | 115 | 7.2 |
| 5,671 | **13.9** | 13.1 | 12.0 | 233, 147 | 33 | 0.22 | 96 | 6.8 |

In the two runs that count, the guest's p99 is within a fifth of the floor, and the slowest faults spent 80 to 88% of their time behind other faults. So KVM adds about 1 ms to what the agents see.
The pause is 40 ms longer than calm's, spread over all its steps. Bulk fills the link meanwhile, on cores that both hosts share, which [has done that before](../decisions/pause-beside-bulk.md). It was not traced again, nor cured.
