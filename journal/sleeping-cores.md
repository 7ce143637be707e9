# Sleeping cores

When other work ran on the machine, short-busy's p99 rose from 2.8 to between 4 and 10 ms, although
the benchmark had sixteen cores to itself. Nearly all the excess lay between a chunk being written
and its header being read. A bare loop on the same cores saw one gap of over 1 ms in twelve seconds,
and the link emulator's threads were never switched out for more than 0.7 ms.

Sampling every core at 4 kHz showed where the time went. Samples went missing for 1 to 4 ms, in the
emulator mostly just after it had woken a lane, and in lanes on one core for 50 ms on end. The machine
is a VM. An idle core halts, its hypervisor has to schedule it again when a thread wakes there, and
apparently then sometimes runs it in turns with the core that woke it. Real cores have a milder form
of this, since deep idle states take hundreds of microseconds to leave. We have not measured one.

## The options
- Let cores sleep.
- Poll in the lanes. [That was tried](threads-and-polling.md): 0.07 ms off the median, and nothing
  clear off the p99. It keeps only a few of the cores on a fault's path awake.
- Ask the kernel for a low wake-up latency, through `/dev/cpu_dma_latency`, while faults are served.

short-busy, with the two taking turns (`--set threads.keep_cores_awake=false`):

| machine | cores | runs | p50 ms | p99 ms: median (range) | link busy % |
| --- | --- | --- | --- | --- | --- |
| family 25, quiet | sleep | 12 | 1.74 to 1.92 | 3.29 (2.90 to 4.23) | 95.9 to 98.0 |
| | **awake** | 12 | 1.55 to 1.60 | 3.14 (2.63 to 3.48) | 98.1 to 99.0 |
| the same kind, earlier | sleep | 3 | 1.74 to 1.80 | 3.31 (3.25 to 3.32) | 97.9 to 98.3 |
| | **awake** | 3 | 1.54 to 1.64 | 3.75 (3.02 to 4.27) | 98.4 to 98.5 |
| family 26, its other half busy | sleep | 6 | 1.47 to 2.14 | 3.36 (2.97 to 6.20) | 69.3 to 98.9 |
| | **awake** | 6 | 1.41 to 1.50 | 2.69 (2.53 to 3.46) | 97.9 to 99.3 |

## The choice, and its price
Cores stay awake, from the pause until the end, and only while the peer is in reach. It takes 0.2 ms
off every fault. The p99 gains most where the host is busy, and in one set of three runs it lost.

**The agents' cores do not show the cost.** On real hardware the limit is 10 µs, so idle cores still
halt, and the cost is power. In a VM only a limit of zero has any effect, so every idle core spins,
and the hypervisor sees all of them busy for as long as postcopy lasts. No thread of the machine loses
any time. Whoever pays for that turns it off.

## Wrong guess
That the emulator was being preempted by the kernel's own threads. A record of its context switches
showed none that mattered.
