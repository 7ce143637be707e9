# Zeroing huge pages beside the first pass

**Problem.** The kernel zeroes each huge page as it is allocated, and the destination allocated all of them before it took a byte. At 100 Gbit the link idled for a fifth
to a quarter of a move, which would be about 27 s at 768 GiB. Nobody saw it: reports averaged the cores over the whole move, so 7.4 full cores showed as 5.4, and `explain` began its account of the link only after the wait.

**Choice.** The destination reserves the pages, says that it is ready, and zeroes them from front to back on four threads of ordinary priority (`PageAllocator`).
Its `Status` says how far it has come. The source scans no further than that, and does not announce its pause before the last page is there. The time that the link still idles so is `zeroing` in `explain`.

## Options
A first pass of 8 GiB through the emulator, with TLS. Figures are Gbit over the whole move.

| | Xeon, 8 cores, three runs | Zen 5 in use by others, 8 cores | the same, 4 cores |
| --- | --- | --- | --- |
| All first, on four threads | 61, 63, 62 | 60\*, 63, and 71, 72 in another series | 44, 43, 45 in other series |
| All first, on eight | 69, 68, 69 | | |
| Two threads beside the pass, with nothing to keep the lanes behind them | 74, 68, 77 | | |
| Lanes zero each page as they first write it | 80, 82, 83 | 51\*, 82 | 53, 52 |
| **Four threads, and the source keeps behind them** | | 56\*, 76 | 50, 54 |

A star marks a run in which the host stole 4 to 5% of the cores.

**Zeroing as the lanes write** was the plan, and is as fast or a little faster: the destination took 3.7 s of CPU for 3.8 to 4.3. It lost for what it does to the rest.
- A page of 1 GiB takes 60 to 200 ms to zero, and every lane that writes to it waits in the kernel meanwhile. That is as long as `link.silence`, so lanes would drop. It needed a second mechanism for those pages, which is the one that was built.
- A page that cannot be had would be a `SIGBUS` in a lane, and be told as memory that was cut short.
- Precopy leaves stretches out, and an operator may end it at any time. So something has to allocate the rest anyway, and hold the pause meanwhile.

**Holding the pause at the destination**, by not answering `will_pause`, needed no new field. But it does nothing for the lanes, and would have replayed old news to a step that cannot be undone.

On a Zen 3 with the slow cipher, fast-move took 3.6, 4.3\* and 5.6\* s with this change and the faster data path, against 6.0\*, 5.9 and 8.3\* with b1b81e6d. On four cores it took 7.4, 7.1 and 8.4\*, against 12.0\*, 9.3\* and 11.0.
There a star marks a void run.

## What is still refused at once
A shared mapping without `MAP_NORESERVE` reserves the file's pages, and the reservation outlasts the mapping. It is for no NUMA node, so the free pages of the VM's nodes are counted too.
If either falls short, that is no refusal, since a host may make huge pages on demand. All pages are then allocated first, as before, with the same error.

At first each VM was counted alone. Two that arrived at once on a node with room for one were then both promised their pages, and failed in precopy. So did one under a hugetlb cgroup's limit, which the kernel applies only at the fault.
Now a host keeps a line of the VMs that have yet to allocate (`HugeReserve`). What all of them lack must fit each one's nodes, and the limits of the agent's cgroup and its parents: the agent touches the pages first, so it is charged.

A VM that does not fit allocates first, as above, but only once those ahead of it have their pages. Otherwise it would take theirs, and fail a move that had begun.

| not chosen | why |
| --- | --- |
| Refusing the second VM by the count alone | The count errs on the safe side. Nodes may be only preferred, sets of them may overlap, and a host may make pages on demand |
| Counting the pool's `resv_hugepages` against the node | It needs no line, but sends VMs on different nodes down the slow path, and does not protect the first VM |
| Always allocating first on hosts with several nodes | Nearly all real hosts have several |

A VM that boots on the same node meanwhile can still take the pages. Limits of cgroup v1, and those above a container's own cgroup, are not seen.
The machine that this was built on has one node, so the counts were tested only on files that stand for `/sys` and `/proc`.

## What still waits
A move without precopy, a paused VM's next attempt, and a source of wire version 9 wait for all pages. Their first frame may be for any page.

A destination that restarts in precopy begins again at the first page, which only maps what is there. It binds its new mapping to the VM's nodes first. The source keeps the highest chunk that it was told.
News goes out each time that chunk has doubled, and otherwise with the heartbeat, because each piece of news wakes all 16 lanes at both ends.
