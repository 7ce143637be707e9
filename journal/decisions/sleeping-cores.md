# Sleeping cores

**Problem.** Serving a fault wakes several threads, and waking an idle core can be slow, above all when the host is
itself a VM. With other work on the machine, short-busy's fault p99 rose from 2.8 to between 4 and 10 ms, although the
benchmark had sixteen cores to itself.

**Options.** Let cores sleep; poll in our threads; or ask the kernel to keep idle cores out of deep sleep, or even
spinning, during postcopy.

**Choice.** We ask for a wake-up latency of 10 µs, so cores may halt but not sleep deeply. Spinning made faults a little
faster, but keeps every core of the host busy.

## Where the time went
Nearly all the excess lay between a chunk being written and its header being read. A bare loop on the same cores saw one
gap of over 1 ms in twelve seconds, and the link emulator's threads were never switched out for more than 0.7 ms.

Sampling every core at 4 kHz showed where the time went. Samples went missing for 1 to 4 ms, in the emulator mostly just
after it had woken one of the agent's connection threads (*lanes*), and in lanes on one core for 50 ms on end. The
machine is a VM. An idle core halts, its hypervisor has to schedule it again when a thread wakes there, and apparently
then sometimes runs it in turns with the core that woke it. Real cores have a milder form of this, since deep idle
states take hundreds of microseconds to leave. We have not measured one.

## The options
- Let cores sleep.
- Poll in the lanes. [That was tried](threads-and-polling.md): 0.07 ms off the median, and nothing clear off the p99. It
  keeps only a few of the cores on a fault's path awake.
- Ask the kernel for a low wake-up latency, through `/dev/cpu_dma_latency`, while faults are served.

In a VM only a latency of zero has any effect, and then every idle core spins (`--set threads.wake_latency=0us`).
short-busy, with runs of the two settings taking turns. "Family" is the EPYC's CPU family:

| machine | cores | runs | p50 ms | p99 ms: median (range) | link busy % |
| --- | --- | --- | --- | --- | --- |
| family 25, quiet | **sleep** | 12 | 1.74 to 1.92 | 3.29 (2.90 to 4.23) | 95.9 to 98.0 |
| | spin | 12 | 1.55 to 1.60 | 3.14 (2.63 to 3.48) | 98.1 to 99.0 |
| the same kind, earlier | **sleep** | 3 | 1.74 to 1.80 | 3.31 (3.25 to 3.32) | 97.9 to 98.3 |
| | spin | 3 | 1.54 to 1.64 | 3.75 (3.02 to 4.27) | 98.4 to 98.5 |
| family 26, its other half busy | **sleep** | 6 | 1.47 to 2.14 | 3.36 (2.97 to 6.20) | 69.3 to 98.9 |
| | spin | 6 | 1.41 to 1.50 | 2.69 (2.53 to 3.46) | 97.9 to 99.3 |

## Why not spinning
Spinning takes 0.2 ms off every fault, and at first we made it the default under a hypervisor. Then we counted its
price, which the agents' own CPU time does not show.
- The hypervisor sees all 32 cores busy for as long as postcopy lasts. Over a whole run of busy-2m it measured 392 s of
  CPU, against 269 s.
- busy-2m's blackout was 22 to 32 ms in four runs, against 9.6 ms in one without.
- When the hypervisor's own cores were short, it gave the worst figures that we have seen: a p99 of 15 and 37 ms on
  shared-link. There was no run without it in that minute.

A twentieth off the p99 is not worth twenty more busy cores. So the default is 10 µs, from the pause to the end, while
the peer is in reach. Real cores may then still halt, but not sleep deeply; in a VM it does nothing, and **no figure in
docs/ has spinning cores**. Zero is there for whoever has cores to burn.

Cores did spin in the trials made while that was the default: the runs with NH in [fingerprints.md](fingerprints.md), of
bulk keeping to one lane in [threads-and-polling.md](threads-and-polling.md), and of setting memory aside in
[read-ahead-and-heat.md](read-ahead-and-heat.md). Their rows with GHASH had none.

## Wrong guess
That the link emulator was being preempted by the kernel's own threads. A record of its context switches showed none
that mattered.
