# Page lending

300 faults on whole 2 MiB pages need 201.7 ms of wire time, whatever the scheduler does.
[docs/lending.md](../docs/lending.md) says what was built to get under that. All figures here are of
single runs on 20 cores of a machine that others kept busy (a load of 15 to 30), unless noted.

## Two ways
| | small anonymous pages, taken back | transparent huge shmem, collapsed |
| --- | --- | --- |
| lending one block | 15 µs in a storm, with the wake-up | 1.7 µs, with nobody to wake |
| making a 2 MiB page whole | about 400 µs under the database workload | 146 µs to map the rest and 67 µs to collapse, under 4 writers |
| lost writes | none | none |
| extra memory | up to the budget | none |
| ends on | hugetlb, 2 MiB or 1 GiB | transparent pages of 2 MiB, where the kernel finds them |

The second column is the real system. The third is medians of a probe at a load of 100, which is in
the commit "Probe lending on transparent huge shmem" and gone with "Remove the probe of transparent
huge shmem". By its numbers **the second way is the cheaper**, and it needs no copy, budget or care
for pins. It lost because it cannot serve these VMs: they are on hugetlb, have to end on it, and
some use 1 GiB pages. For VMs that run on transparent huge pages anyway it would be the one to build.

## The storm
| step | p50 | p99 |
| --- | --- | --- |
| One userfaultfd, and every lane asks for every block | 4.3 to 6.1 ms | 9.1 to 17.5 ms |
| One lane asks, and the core's lock spins before it sleeps | 5.7 ms | 16.7 ms |
| Eight userfaultfds as well | 1.3 ms | 4.8 ms |
| The same on 1 GiB pages | 1.5 ms | 6.5 ms |

A trace showed the source's lanes losing 30 to 100 µs at each meeting at their lock. Mending that only
moved the queue to the destination, where `UFFDIO_COPY` took 50 µs. My guess was page allocation. In
fact 88% of its samples were at the userfaultfd's lock, under which the kernel wakes each vCPU.

## The database
The first version recalled each page as soon as it was sealed, and took pages back on one thread. In
lend-database-2m, `faults` had a p99 of 3.9 ms, but `local_faults` had 22 ms, and 99 s of 186 s of stall
were spent waiting for that thread. Each `UFFDIO_MOVE` takes 20 µs or more, and a page had about seven
runs to move. So four threads now share the work, a sealed page goes on lending until it is one of six
that are with the VMM, and a fault that finds the budget spent takes the first room that comes free.

## Against whole pages
This has not yet been measured on a quiet machine.

## What went wrong
- Taking back paused every few milliseconds to lend again, so that no vCPU would wait long. Under a
  guest that wrote flat out, a 1 GiB page was still not back after 120 s. It now pauses only for a pin.
- Never lending from a recalled page would deadlock: one `O_DIRECT` read can pin a block and then
  fault on the next. That is why the library can lend too.

## QEMU
The adapter does not set `PAGEFERRY_ALLOW_LENDING`, so the migration is refused and the VM stays. An
unmodified QEMU cannot give the promises that the flag stands for. It advises and binds its memory once,
at the start, and would not do so again for new mappings. Its balloon discards guest memory through the
file, which misses lent pages, and VFIO and `io_uring` pin memory for as long as they like. Lending under
QEMU was not tried.
