# The link emulator: threads, clock and scheduling

**Problem.** pageferry is judged on fault round trips of about 1.1 ms at 25 Gbit, and our kernel has no netem. So the
lab emulates the link with a TCP proxy, whose own cost and jitter are inside every figure of the project.

**Options.** One thread or several. The link's queue before its delay, or after. Threads that sleep or spin, at ordinary
or real-time priority.

**Choice.** Four threads, with the delay before the queue. For timed runs (`--precise`) they spin at nice -20 on cores
of their own. Real-time priority came first, and was a mistake.

All figures here come from `./dev trial link` or variants of it, on a 32-core VM on which other builds were running.

## Accuracy
Four runs with four threads, lowest to highest. A round trip with no link took 11 to 16 µs (p50).

| | `--precise` | sleeping |
| --- | --- | --- |
| Round trip, idle, p50 (ideal 400 µs) | 423 to 430 µs | 496 to 524 µs |
| The same, p99 | 459 to 529 µs | 681 to 4,437 µs |
| Round trip beside 15 Gbit of bulk, p50 | 432 to 448 µs | 494 to 533 µs |
| The same, p99 | 498 to 798 µs | 619 to 6,813 µs |
| iperf3 at 25 Gbit, 56 streams | 24.997 to 25.000 | 25.002 to 26.059 (see below) |
| iperf3 at 25 Gbit, 1 stream | 24.158 to 24.984 | 15.362 to 24.996 |
| Unshaped, 6 streams | 80 to 93 Gbit | 49 to 85 Gbit |

- Rates over 25 are sums over four iperf3 servers whose seconds do not line up. Once the script left out the last
  second, in which some clients have stopped, it gave 25.007. With one server the emulator's own count agreed with
  iperf3 (24.918 against 24.919), and the tests check that no byte is early.
- **One stream alone did not always come within 0.2% of the rate.** A connection has one thread, a saturated sender
  makes that thread do its transmit work too, and the queue then stayed near 5 MiB instead of full. Benchmarks should
  spread their load over several connections, as pageferry does.
- Confined to 2 cores together with iperf3, it carried 12 to 20 Gbit, and its tests pass.

## One thread or several
The first guess was that one thread would do, because `splice` copies nothing. It carried 28 to 38 Gbit unshaped, and
with 56 streams it reached 22.6 to 24.7 Gbit and delivered 30 ms late at p99. The profile showed the cost per packet,
not per byte: over half of the time was in softirqs, because on loopback the caller runs the peer's TCP and wakes its
thread. Copying was not built, since it can only add to that. With four threads that share the queue under one lock, and
that deliver between any two reads, the figures are those above.

## The delay comes before the queue
With the queue first, a packet must be read the moment that it arrives, or the link idles and threads race for places in
the queue. The order of the two makes no difference to when a packet is delivered, so the delay goes first, and a
packet's time is the kernel's receive timestamp, had by `MSG_PEEK | MSG_TRUNC`. Threads may then read up to 200 µs late
and in any order, and change nothing. At 20 Gbit on a quiet machine 99% of reads were inside that slack. A later read
joins the queue late and in a burst: the figures `read_late_*` tell when a peak of bulk queued ahead of a fault is the
emulator's doing.

## Spinning, and at which priority
A ping-pong with blocking ends, two emulator threads, and 12 half-busy processes on the same 10 cores:

| three runs each | round trip, p50 | p99 |
| --- | --- | --- |
| Sleeping | 504 to 518 µs | 0.6 to 4.6 ms |
| Spinning at nice -20 | 472 to 3,993 µs | 8.0 to 8.3 ms |
| Spinning under `SCHED_FIFO` | 430 to 487 µs | 0.5 to 2.4 ms |
| The same, on 2 of the 10 cores that the rest may not use | 505 to 524 µs | 2.5 to 5.2 ms |

So at first `--precise` was `SCHED_FIFO`, with no pinning. We had expected cores of its own to help, and saw no gain.

## What remains
Delivery was 56 to 62 µs late at p99 with 20 Gbit on a quiet machine, and 3 to 4 ms late at worst. A bare real-time loop
that only read the clock also saw gaps of 1 ms. With every core busy, reads were up to 13 ms late even under
`SCHED_FIFO`, and we did not find out why. Measure on a quiet machine.

## Real-time priority was wrong
On a second machine busy-2m's fault p99 was 51 ms, and the link 88% busy. That kernel had Linux's default
`sched_rt_runtime_us` of 950000, which the first had turned off: a bare real-time loop there was stopped for 47 to 51 ms
in every second. So `--precise` now spins at nice -20 with each thread tied to a core, and the benchmark keeps all else
off those cores.
