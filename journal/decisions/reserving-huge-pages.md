# Reserving huge pages for a run

**Problem.** A test or benchmark needs twice its VM's memory in huge pages, from a pool that other runs share, and has
to give them back however it ends. On a machine that is itself a VM, reserving was slow, and 1 GiB pages could not be
had at all, with 124 GiB free.

**Options.** Just grow the pool, or first touch and free as much ordinary memory, on all cores.

**Choice.** Touch first. A separate process holds each run's claim on the pool, and gives the pages back even if the run
is killed.

## The wrong guess
We expected the cost at the first touch of each page, and touched the pool on all cores after growing it. That took
0.2 s for 8 GiB, because the cost had been paid already: this kernel zeroes a page as it allocates it, on the one core
that writes to `nr_hugepages`. It also initialises its memory lazily, and finds 1 GiB pages only in what is initialised,
so compacting did not help.

Single runs, with other work on the machine:

| how | 2 MiB pages | 1 GiB pages |
| --- | --- | --- |
| grow the pool | 8 GiB in 23 s | 8 refused, also after compacting; later 7, most at 3 to 4 s each |
| touch ordinary memory on all cores, free it, grow | 16 GiB in 11.0 + 3.1 s | 16 in 6.4 + 0.7 s, touching 32 GiB |

So the test rig touches as much memory as it lacks, and four times more on each retry. It still touches the pool before
a timed run, for kernels that do not zero early.

## Giving back
A `finally` does not survive SIGKILL. So a *janitor* process owns the claim, and ends it when its pipe from the runner
closes. Claims are listed in a file under the pool's lock, and if a janitor dies too, the next run takes its pages back.
