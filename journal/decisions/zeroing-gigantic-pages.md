# Zeroing 1 GiB pages can stall other VMs

**Problem.** While a destination allocates 1 GiB pages for one VM, the faults of other VMs can stall. In two of five
runs of noisy-neighbours, one fault of the quiet VM took 321 and 411 ms. There were two causes: a lock in the kernel's
hugetlb code, and the lock on our own agent's address space.

**Options.** For the kernel's lock: zero pages outside it, zero them more slowly, or make such a migration wait. For
ours: allocate without holding it.

**Choice.** We accept the first cause, which is rare, and mended the second.

## The kernel's lock
The kernel guards all hugetlb faults, of every file, with one small table of locks: eight for each core. It holds one of
them while it zeroes a new page, which for 1 GiB takes 20 to 400 ms. Meanwhile one in 256 of any other VM's huge pages
cannot be faulted or placed, on 32 cores. The vCPU waits in the kernel, before the agent hears of it.

A probe touched 1,024 pages of 2 MiB at once, while another process zeroed 4 GiB of 1 GiB pages:

| zeroing threads | touches that took over 10 ms, in three runs |
| --- | --- |
| none | 0, 0, 0 |
| 1 | 3, 3, 3 |
| 4 | 3, 5, 6 |

## The options
- Zero outside the lock. `fallocate` and `UFFDIO_COPY` both take it too.
- Use one thread while other VMs fault. As many faults are hit, over a longer time.
- Do not begin such a VM while another is in postcopy on that host. This works, but an agent that queues migrations
  behind its operator's back is a surprise, and could starve one.

None was built. The stall needs a VM on 1 GiB pages that is being prepared on a host where another VM is in postcopy,
and then hits under 2% of faults, fewer with more cores. An operator who minds starts the one after the other.

## The lock on our address space
That was not the whole cause. In two later runs the slowest fault took 429 and 498 ms, and the whole link stood idle for
about as long, which one stuck page cannot explain. The agent allocated pages with `MADV_POPULATE_WRITE`, which holds
its address space's lock for reading. A thread that then wants it for writing, to start a thread or grow the heap,
waits, and so does every reader after it. A 1 GiB page is now zeroed by a plain touch, which locks only its own mapping.

After that fix, the slowest fault of six runs of noisy-neighbours was 3.1 to 9.9 ms. In five more, on commit 7e6a43a, it
was 3.3 to 7.8 ms, and once 38.8 ms while the machine, itself a VM, was held up by its hypervisor. TLS was on.
