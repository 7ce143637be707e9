# The limits that are still missed

[docs/performance.md](../docs/performance.md) has the figures. This is what stands in the way.

## Fault p99: 3 ms on busy-2m, 1.4 ms alone, 2.5 ms on shared-link
A trace of single faults (AMD EPYC family 26, on a busy machine, before lanes were raised to eight)
gave these medians, in µs after the agent read the fault.

| request sent | read at the source | first chunk begun | its header read | last chunk in | placed |
| --- | --- | --- | --- | --- | --- |
| 31 | 299 | 366 | 754 | 1445 | 1477 |

So 400 µs above the floor is spread over five wake-ups of 20 to 30 µs each, the first 64 KiB of
encryption, and the bulk that is ahead. Polling won back about 70 µs for one more core on each side,
and a shorter lead for bulk won at most 50 µs for 6% of the link
([threads-and-polling.md](threads-and-polling.md), [bounding-bulk.md](bounding-bulk.md)). Neither moved the
p99. In the tail, the emulator's own threads are up to 6.5 ms late, on a VM whose host has other tenants.
Their bytes then join the queue in a clump, which also sets the most bulk ahead.

## Comparing: 20 ms on light-storm-2m, 120 ms on light-1g, and the database's total
Without AVX-512, GHASH does 3.9 GB/s on a core, and eight lanes need 20 ms for 600 MiB before any
other work. The database's later passes are bound by the same, and slow down when the host is busy. A
faster hash, or ending precopy one pass sooner, are the next things to try: one pass finishes in 7.8 s.

## Three cores a side
Fourteen lanes cost about a core more than the baseline's seven on that processor, and did not improve
the headline's p99. They are what brought light-storm-2m within its must.

## Stalls of 321 and 411 ms in noisy-neighbours
Not traced. The guess is the kernel's table of hugetlb fault locks, which all files share: in that
scenario the destination is still zeroing another VM's 1 GiB pages, each under one of those locks,
while the quiet VM already faults. Starting the quiet VM later would test that.
