# Page lending

> **Partly replaced.** The way of taking pages back was built twice. The figures up to
> [the second design](#the-second-design), which is the one in use, are of the first.

**Problem.** A huge page can be mapped only when all of it has arrived. So 300 faults on whole 2 MiB pages need 201.7 ms
of wire time, whatever the scheduler does. To get under that, a vCPU has to run on a few KiB while the rest of its page
is on the way.

**Options.** *Lend* the vCPU small anonymous pages, and later *take them back* by copying them into the huge page. Or
run the VM on transparent huge shmem, and let the kernel collapse small pages into huge ones.

**Choice.** Small anonymous pages, because these VMs have to end on hugetlb. Lending is off by default: it shortens a
storm of faults greatly, but a database is worse off with it. [The code's README](../../src/core/lending/README.md) says how it works.

## Words
| | |
| --- | --- |
| loan | A few 4 KiB blocks that are lent to a vCPU. A *borrow* is the request for one, and the *budget* limits how much is lent at once |
| sealed | All of a huge page has arrived at the destination |
| recall | The agent's order to our library in the VMM to take a page's loans back and map the huge page. A *span* is the pages that are recalled as one |
| fold | To move a page's lent blocks out of the guest's reach with `UFFDIO_MOVE`, and copy them into the huge page |
| round | A time in which no new loan is made, so that pages can be taken back quickly |
| `faults`, `local_faults` | Waits for memory that has to cross the link, and waits for a page that has arrived but is not yet mapped |
| lane, bulk | One TCP connection with its threads, and background transfer |

Unless noted, figures are of single runs on 20 cores of a machine that others kept busy (a load of 15 to 30).

## Two ways
| | small anonymous pages, taken back | transparent huge shmem, collapsed |
| --- | --- | --- |
| lending one block | 15 µs in a storm, with the wake-up | 1.7 µs, with nobody to wake |
| making a 2 MiB page whole | about 400 µs under the database workload | 146 µs to map the rest and 67 µs to collapse, under 4 writers |
| lost writes | none | none |
| extra memory | up to the budget | none |
| ends on | hugetlb, 2 MiB or 1 GiB | transparent pages of 2 MiB, where the kernel finds them |

The figures for anonymous pages are of the real system. Those for shmem are medians of a probe at a load of 100, which
is in the commit "Probe lending on transparent huge shmem" and gone with "Remove the probe of transparent huge shmem".
By its numbers **the second way is the cheaper**, and it needs no copy, budget or care for pages that are pinned for
I/O. It lost because it cannot serve these VMs: they are on hugetlb, have to end on it, and some use 1 GiB pages. For
VMs that run on transparent huge pages anyway it would be the one to build.

## The storm
These are the fault times of 300 vCPUs that fault at once.

| step | p50 | p99 |
| --- | --- | --- |
| One userfaultfd, and every lane asks for every block | 4.3 to 6.1 ms | 9.1 to 17.5 ms |
| One lane asks, and the core's lock spins before it sleeps | 5.7 ms | 16.7 ms |
| Eight userfaultfds as well | 1.3 ms | 4.8 ms |
| The same on 1 GiB pages | 1.5 ms | 6.5 ms |

A trace showed the source's lanes losing 30 to 100 µs each time that they contended for their lock. Mending that only
moved the queue to the destination, where `UFFDIO_COPY` took 50 µs. My guess was page allocation. In fact 88% of its
samples were at the userfaultfd's lock, under which the kernel wakes each vCPU.

## The database
The first version recalled each page as soon as it was sealed, and took pages back on one thread. In lend-database-2m,
`faults` had a p99 of 3.9 ms, but `local_faults` had 22 ms, and 99 s of 186 s of stall were spent waiting for that
thread. Each `UFFDIO_MOVE` takes 20 µs or more, and a page had about seven runs of lent blocks to move. So four threads
shared the work, a loan became two blocks, and a fault that found the budget spent took the first room that came free.

## Against whole pages
These were taken at a load of 90 to 160 on 32 cores, but a quiet machine did not always do better: see the next section.

| | storm-2m | lent | 1 GiB storm, lent | database-2m | lent |
| --- | --- | --- | --- | --- | --- |
| `faults`, p50 and p99 | 70.5, 193 ms | 2.0, 5.4 ms | 1.6, 4.8 ms | 4.1, 8.0 ms | 3.2, 19 ms |
| `local_faults`, p99 | none | none | none | none | 58 ms |
| stall | 88 s | 2.4 s | 2.2 s | 30 s | 130 s, 119 of them in taking back |
| operations in postcopy, p99 | 191 ms | 7.0 ms | 6.0 ms | 424 ms | 5,302 ms |
| operations a second there | 644 | 626 | 628 | 224,000 | 120,000 |
| postcopy, and total | 2.8, 3.0 s | 2.9, 3.1 s | 2.9, 3.0 s | 0.7, 10.1 s | 2.2, 12.2 s |
| cores of the two agents | 2.2, 1.7 | 2.1, 1.7 | 2.1, 1.5 | 3.3, 2.3 | 2.8, 2.0 |
| extra memory | 34 MiB | 36 MiB | 38 MiB | 100 MiB | 99 MiB |

Here lending wins a storm by a factor of 35. **On the database it loses**, and misses that scenario's limits. There,
sending only the changed blocks brings whole pages in under a second, and the VMM cannot map 8,192 of them as fast: each
takes an `mmap()` under the process's lock, and only 8 MiB had been lent. Why that was so slow was not traced; the
likely cause is that the lock waits for vCPUs that have lost their core.

## On a quiet machine
Commit 883b0cb, on the machine of [docs/performance.md](../../docs/performance.md): medians of five runs with whole pages,
and both of two runs with lending.

| | storm-2m | lent | 1 GiB storm, lent | database-2m | lent |
| --- | --- | --- | --- | --- | --- |
| `faults`, p50 | 73.7 ms | 2.28, 2.85 ms | 2.96, 2.19 ms | 10.3 ms | 1.09, 1.13 ms |
| `faults`, p99 | 194.5 ms | 9.25, 9.12 ms | 11.2, 9.23 ms | 17.0 ms | 3.22, 3.24 ms |
| `local_faults`, p99 | | | | | 21.8, 22.8 ms |
| stall | 91.6 s | 3.29, 3.47 s | 5.31, 3.14 s | 55.6 s | 124, 131 s (108, 113 in taking back) |
| postcopy | 2.84 s | 2.88, 2.85 s | 2.98, 2.82 s | 1.10 s | 1.98, 2.10 s |

We had expected quiet to shorten the storms' tails, but they are longer, and we do not know why. Lending wins the
storm's p99 by a factor of 21, not 35. lend-storm-2m missed its 5 ms in both runs, and lend-storm-1g its 10 ms in one.
The database loses here too, so crowded cores are not the whole cause.

## What went wrong
- To keep vCPUs from waiting in the queue of pages to be taken back, we let a sealed page go on lending until it was one
  of the six that the VMM was working on. Postcopy then took 30 s, with the budget full. Probably all room that came
  free was lent again at once, and had to be taken back too. It was undone.
- Taking back paused every few milliseconds to lend again, so that no vCPU would wait long. Under a guest that wrote
  flat out, a 1 GiB page was still not back after 120 s. It now pauses only for a page that is pinned for I/O.
- Never lending from a recalled page would deadlock: one `O_DIRECT` read can pin a block and then fault on the next.
  That is why the library in the VMM can lend too, and not only the agent.

## QEMU
The adapter does not set `PAGEFERRY_ALLOW_LENDING`, so the migration is refused and the VM stays. An unmodified QEMU
cannot give the promises that the flag stands for. It calls `madvise()` and `mbind()` on its memory once, at the start,
and would not do so again for new mappings. Its balloon discards guest memory through the file, which misses lent pages,
and VFIO and `io_uring` pin memory for as long as they like. Lending under QEMU was not tried.

## Two more attempts on the database
One run each of lend-database-2m on a quiet machine (AMD EPYC family 25, Linux 6.18, TLS on). The guess was that the
count of `mmap()` calls, or mapping pages again to join mappings, was the cost.

| | `faults` p99 | `local_faults` p99 | stall, and that in taking back | postcopy |
| --- | --- | --- | --- | --- |
| as built | 4.80 ms | 31.5 ms | 139 s, 121 s | 2.23 s |
| mappings joined only at the end | 3.48 ms | 23.2 ms | 124 s, 107 s | 1.98 s |
| that, and spans of 16 MiB | 5.38 ms | 65.2 ms | 124 s, 45 s | 2.05 s |

Neither comes near 5 ms, so neither was kept. Each was a change of one line: in `map_whole`, and of the first size in
`span_bytes_for`. Larger spans only move the wait from taking back to borrowing.

## An independent review
The reviewer read the code, and ran none of it, looking for ways to read wrong data or lose a write. None was found.
- A late loan cannot follow a recall. A recall waits for its span's loans. A killed agent's socket closes only when its
  last thread has left the kernel, and an agent that stops first waits for its lending threads to end.
- Only one of the library's workers at a time lends from a page or folds it, and the library merges only mappings whose
  pages are taken back. A cancel leaves the memory's file alone once the VM may have loaded, and after a detach missing
  memory still traps.
- Not tested then, and mended in the second design: lent pages are unlocked and can be swapped out, which takes
  `UFFDIO_MOVE` down another path. And if the `mmap()` of a whole page fails, the kernel may leave a hole until the next
  try, in which a vCPU would crash rather than wait.
- Two changes to tests were checked, and both are as strict. `run_on_lent_pages` now starts counting before it lets any
  block through. No memory can arrive until then, so all that it counts still ran on lent pages. In the same commit the
  budget's test went from 256 to 512 KiB, which is 64 loans as before, since a loan had doubled.

## The second design
Pages are now taken back by one thread, in rounds during which no loan wakes a vCPU. To get there, each loan was traced
from trap to wake-up, on 12 cores of the busy development machine and on the quiet machine. Figures are of single runs.

### Where the time went
- **Taking back could not keep up.** Pages were sealed at 12,000 a second and mapped at 5,000, so a page waited 512 ms
  at the median. A woken vCPU needs the address space's lock, and is handed it while it still has no core, so one
  `mmap()` right after another waits for the scheduler. That also held up loans for 2.7 ms in a storm.
- **A move costs what its TLB shootdown costs.** In a probe, `UFFDIO_MOVE` of 8 KiB took 1.5 µs with no other thread
  running, 15 µs with one, and 29 µs with eight. We need the move because it refuses a pinned page, and we found no
  other way to learn of a pin.
- **In a storm, waking threads used up the busy machine's cores, and on the quiet one the source's lock was the limit.**
  With 300 borrows queued, each call searched them all, and a borrow waited 3.9 ms at the source.

### What was tried on the database, on the busy machine
A *run* is a row of neighbouring pages that are recalled together.

| | `local_faults` p99 | stall | postcopy |
| --- | --- | --- | --- |
| the first design | 42 ms | 86 s | 1.44 s |
| neighbours recalled together | 63 ms | 66 s | 1.16 s |
| four threads fold, and one maps pages while they pause * | 35 ms | 75 s | 1.41 s |
| that, and sealed pages lend until their run is recalled * | 46 ms | 62 s | 1.32 s |
| that, one run at a time, and only as much is lent as has been taken back * | 12 ms | 170 s | 3.26 s |
| one thread, and no loan during a short round * | 31 ms | 94 s | 1.99 s |
| that, and a long round for what is left * | 24 ms | 65 s | 1.16 s |

The starred rows had three bulk lanes. The fifth is the commit "Take lent pages back in runs, on four threads, and
ration loans from sealed pages", whose tests were never brought up to date. It is gone with "Take lent pages back in
rounds during which no loan wakes a vCPU, on one thread". Its threads interrupted each other, at 113 µs a move. With no
new loans the median move took 2 µs, since a guest that is short of memory soon has all its vCPUs waiting. One thread is
also far simpler.

A vCPU that needs no missing memory keeps running, though, and loans pile up in the pages that come last. That is why
one long round takes back what is left. **It meets a limit on the p99 only because each vCPU waits long just once.**
With a guest that faults less often, those waits would be more than 1% of all, and would be its p99. We chose it for its
stall and postcopy time, against the fifth row. Repeating short rounds until all is back was not tried.

On the quiet machine, a vCPU that scanned memory had 8 MiB prefetched ahead of it. That kept bulk on the database's
write-ahead log, and only 3,000 other pages a second were sealed. The budget ran out, and `local_faults` had a p99 of
31 ms. With 2 MiB prefetched, 5,000 were sealed, and the p99 was 3.1 ms. Holding loans back for the whole of each
round's 2 ms, or gathering faults for 1.2 ms, did not better that.

### The storm, on the quiet machine
| | p99 |
| --- | --- |
| One thread reads faults and passes them on in batches, few lanes repeat the requests, and taking back is rare | 8.1, 8.1 ms |
| The source also serves borrows in order, with no search, and the ledgers' memory is faulted in beforehand | 7.4, 4.4, 4.0 ms |
| It wakes more lanes at 5 waiting borrows, not 17 | 3.9, 3.9, 4.3 ms |
| At 9, after other changes to the agent, on a busier host | 6.1, 5.3, 5.2, 5.2, 4.7 ms |
| Loans are acknowledged four at a time, and a round that is not pressing waits until a storm has passed | 4.0, 4.3, 3.8, 3.6, 3.4 ms |

The last row also had a calmer host, so we do not know how much of it is the change. Having the destination's lanes take
turns to ask did nothing: the lane that was awake took all.

### Against whole pages
On the quiet machine, with TLS. Lending has medians of five runs in a row of commit 34add41. Whole pages have one run,
of a slightly earlier commit with tracing in it.

| | storm-2m | lent | 1 GiB storm, lent | database-2m | lent |
| --- | --- | --- | --- | --- | --- |
| `faults`, p50 and p99 | 70.5, 192 ms | 2.0, 3.8 ms | 1.9, 4.0 ms | 6.4, 7.9 ms | 1.5, 3.5 ms |
| `local_faults`, p99 | | 0.4 ms | | | 3.5 ms |
| the slowest of either | 202 ms | 4.3 ms | 4.3 ms | 13 ms | 123 ms |
| stall | 91 s | 2.2 s | 2.3 s | 44 s | 98 s |
| operations in postcopy, p99 | 191 ms | 5 ms | 5 ms | 596 ms | 1,091 ms |
| operations a second there | 645 | 630 | 629 | 221,000 | 112,000 |
| postcopy, and total | 2.8, 3.1 s | 2.9, 3.1 s | 2.9, 3.2 s | 1.25, 12.2 s | 1.6, 12.3 s |
| cores of the two agents | 3.4, 3.0 | 3.2, 2.8 | 3.2, 2.7 | 4.9, 3.4 | 4.9, 3.6 |
| extra memory | 33 MiB | 37 MiB | 37 MiB | 100 MiB | 254 MiB |

All three scenarios met their required limits in all five runs. The five before them, one change earlier and on a busier
host, did not: lend-storm-2m met them once, and lend-database-2m three times, with `local_faults` at 45 and 6.8 ms in
the others.

**The database is still better off without lending**, in all but its fault percentiles. The aim of five times the
operations cannot be met: whole pages already finish 99% of those that fall due in postcopy. Whole pages come in the
order in which they are wanted and each ends many faults, while a loan ends one.

Two other scenarios ran once on the busy machine with lending turned on. busy-2m had a p99 of 1.8 ms, and light-storm-2m
of 17 ms, which was not traced.

### The review's two doubts
- **Swap.** Lent pages are now locked as they are filled. Where the VMM may not lock them and the host has swap, lending
  is refused. Swap that is turned on later is not noticed.
- **A hole.** Replacing a mapping can always fail halfway, and leave nothing mapped there. The library now fills a hole
  at once or ends the VMM, and tests make `mmap()` fail in both ways.

### Can the hole be closed?
No. This is from reading the kernel's `mm/vma.c` and `mm/mremap.c`; we did not make a real kernel fail so. `mmap()`
checks its limits and splits the old mapping first, and a failure up to there changes nothing. It then clears the page
tables, and only then allocates the new mapping and its tree nodes. With `MAP_NORESERVE`, hugetlb has nothing more to
refuse. Allocations so small fail only for a process that is dying, or when nothing may be killed.

- **Map elsewhere, and `mremap()` into place.** That unmaps the target first too, and then allocates the same.
- **A handler for `SIGSEGV`** would miss KVM and system calls, which get `EFAULT`.

Reading did find a bug. If another thread's `mmap()` was given all of the hole, the library took that for the old
mapping, and the guest ran on it until the next try. It now checks that the range still traps, and a test forces that.

## Why the database stays worse off
We counted open, sealed and lent pages every 150 or 200 ms of lend-database-2m, on the quiet machine. As built, one run
had:

| ms into postcopy | 300 | 600 | 900 | 1,200 | 1,350 | 1,680 |
| --- | --- | --- | --- | --- | --- | --- |
| pages yet to arrive | 6,753 | 5,201 | 3,462 | 1,616 | 458 | 0 |
| sealed, and not yet back | 33 | 16 | 84 | 507 | 1,276 | 0 |
| MiB lent | 91 | 149 | 155 | 141 | 168 | 0 |

- **The stall is 66 vCPUs times the time until their pages are mapped.** They want 768,000 touches a second, and loans
  give them 40,000. So lending only changes how that wait is cut up.
- **Pages come more slowly**, at 5,000 to 6,000 a second, with the link 57% busy. Only bulk lanes hash memory, and the
  two vCPUs that write the write-ahead log have their pages prefetched. Without lending those two wait their turn, and
  their 2 GiB come last.
- **The last tenth of the pages is lent faster than it is taken back.** All loans fall on it, and vCPUs by then have
  enough memory to keep running through a round. Rounds then take back 100 MiB a second, and the guest borrows 300. Only
  stopping every vCPU, as the long round does, ends that.

Not lending from pages that precopy has brought would be whole pages again, whose p99 of 7.9 ms misses the scenario's 5.
So we tried the following. A *scan* is a vCPU that faults on consecutive addresses, and it is *outnumbered* while it
makes under a quarter of the faults. Each row is one run, unless noted.

| | p99 of `faults`, `local_faults` | slowest | stall | postcopy | share of operations done |
| --- | --- | --- | --- | --- | --- |
| as built | 3.9, 4.1 ms | 151 ms | 102 s | 1.70 s | 0.49 |
| an outnumbered scan is lent 64 KiB at a time, and no read-ahead | 3.8, 4.5 ms | 165 ms | 92 s | 1.70 s | 0.97 |
| 32 KiB, and no prefetch at all | 4.2, 4.2 ms | 230 ms | 94 s | 1.90 s | 0.91 |
| 32 KiB, and short rounds to the end, 0.3 ms apart | 4.1, 4.7 ms | 45 ms | 78 s | 2.63 s | 1.00 |
| that with no prefetch, and rounds of 2 MiB, 0.1 ms apart | 3.9, 9.0 ms | 86 ms | 74 s | 2.66 s | 1.00 |
| rounds sized to take 2 ms, and a scan's pages are recalled sooner; 6 variants * | 3.7 to 4.8, 22 to 36 ms | 57 to 559 ms | 98 to 135 s | 1.8 to 3.5 s | 0.55 to 1.00 |
| that, and other scans wait for whole pages; 5 runs of one variant * | 4.2 to 4.9, 9 to 32 ms | 52 to 88 ms | 78 to 118 s | 2.9 to 4.3 s | 1.00 |

Four more variants were worse. None was kept. The share of operations flatters them: it rises because the vCPUs catch up
before a longer postcopy or the write-ahead log's pages end, while the p99 of operations stayed between 0.9 and 1.4 s.
The fourth row is a real gain, but one run at 4.7 ms does not show that the limit holds. The starred rows counted any
64 KiB of consecutive faults as a scan. That probably caught the database's hot clusters too, and recalled their pages
outside rounds, so those two ideas have not had a fair trial. My guess that the last tenth was mostly the log's loans
seems wrong: it stayed in the last row, where the log was lent little.

In lend-storm-2m, loans of one block had a p99 of 4.1 and 4.5 ms, and of two 3.6 and 4.1. So smaller loans do not help a
storm.
