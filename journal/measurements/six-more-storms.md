# Six storms that nothing was tuned for

Each is to have a p99 within 1.5 times its floor, plus 1 ms. They were written before any was run, and are in `lab/scenarios/untuned`. The floor is the one that `explain` gave, from the pages that were really
waited for and what they lacked. That is lower than the formula gives for all of a group's vCPUs. Each file's `must` was then set from it.

One run each, with TLS and a fresh seed, on 22 cores of a machine whose other 10 were overloaded. None was void, and all were right in every byte. The agents were those of 3eadf379, with a log of rescues added.

| ms | pages; each lacked | floor | limit | the guest's p99 | the agent's | slowest | faults | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| far-storm: 10 Gbit, 1 ms each way | 72; 4 KiB | 3.1 | 5.7 | 3.2 | 2.9 | 6.9 | 23,057 | met |
| session-store: patches | 151; 3.4 KiB | 2.4 | 4.6 | 3.5 | 2.2 | 10.5 | 2,234 | met |
| cold-cache: whole pages at 40 Gbit | 20; 2 MiB | 9.0 | 14.6 | 9.7 | 10.0 | 11.3 | 2,939 | met |
| six-cores | 112; 35 KiB | 2.0 | 4.0 | 3.2 | 3.3 | 4.9 | 1,427 | met |
| packet-storm: 10 Gbit of packets | 84; 31 KiB | 2.9 | 5.3 | **6.2** | 6.3 | 7.6 | 1,183 | missed |
| two-tenants: two VMs on small pages | 85 each; 4 KiB | 2.6 for both | 4.9 | **17.2, 17.5** | 1.6, 2.2 | 36, 43 | 8,669, 5,263 | missed |

The agent's p99 comes from buckets that are 4% wide, so it can exceed the guest's.

**packet-storm** has only 1,183 faults, so one stall decides its p99. Its slowest faults all met one wait of 4.8 ms for the source's lock. We did not trace who held it.

**two-tenants** is served in time, and the guest sees eight times as much. We traced that on small-page-storm, which had the same gap on these cores: a p99 of 15 to 20 ms in the guest, and 3 to 6 in the agent.
- By `perf sched`, a woken vCPU waited for a core for 2 ms at the median, and 19 at p99. During the 200 longest such waits, the vCPUs had 1.3 of the 18 cores, and 1.1 were idle. The agents' realtime threads had nearly all the rest.
- More than half of that is bulk, which goes on through a storm on small pages, on all eight lanes at both ends. Before faults had seven lanes, the guest's p99 was 7 to 12 ms there.
- The destination's bulk lanes use 19 s of CPU for 8 GiB, and **70% of it goes to allocating small pages**, at 6 µs each. About a quarter of that is at a spin lock, which we take to be that of the file's index of pages.
  So the lanes fall behind, the source calls in more of them, and they hold each other up.

What might help, none of it tried here: fewer bulk lanes while many pages wait; a file for each stripe, so that lanes do not share that lock; or writing a whole missing page with `UFFDIO_COPY`,
which would spare the zeroing and the agent's own mapping, but must keep the order of sealing first and mapping afterwards.

**The destination's other stalls.** A trace of one thin-storm had none of over 0.5 ms on an urgent lane while faults waited. In the storm's first 4 ms, the lanes' socket buffers grew, and the lanes waited 9 ms in all for the lock of the agent's
address space. The breaks that realtime threads take cost the urgent lanes 14 ms in all, in sleeps of 0.1.
