# TCP's own settings

**Problem.** On [a link of real packets](packet-link.md), one lost packet in a thousand took the fault p99 from 3 ms to
over 150. The first fault waited for slow start, and a lane that lost its last packet waited for a timer of 200 ms, which is
just when we give a silent lane up. The agent has no privilege, and cannot count on any sysctl.

**Options.** Cubic or BBR. Against lost tails: a shorter kernel timer, or a probe of our own. Against cold lanes: nothing, or
sending padding first.

**Choice.** BBR where the host permits it, and else cubic. Both the probe and the shorter timer, since they cure different
things. A warm-up of at most 512 KiB for each urgent lane. [docs/network.md](../../docs/network.md) is the operator's side.

The figures up to "With grants" are with the earlier control of the link. `--set 'link.congestion_control=["cubic"]'`
repeats the comparison of the two. The other features were turned off by a patch that was not kept.

## Cubic or BBR
We had chosen cubic because BBR paces, and one stream over loopback gets 23 Gbit with it against 58. That figure
misled us. Each row is one run, at 25 Gbit, on a busy machine unless it says otherwise.

| | BBR | cubic |
| --- | --- | --- |
| 0.1% loss, quiet machine: fault p50 and p99, and the rate | 2.4, 4.5 ms; 21.0 Gbit | 67, 156 ms; 6.7 Gbit |
| A buffer of 1 MiB: the same | 2.0, 5.9 ms; 22.9 Gbit | 4.4, 28.8 ms; 18.0 Gbit |
| A clean link of packets: p50 and p99, and the source's cores | 1.56, 2.79 ms; **3.0** | 1.55, 3.35 ms; **2.1** |
| The proxy, two runs: p99, and the source's cores | 2.68 and 2.91 ms; 2.2 | 2.59 and 2.85 ms; 2.2 |
| Bare loopback, 8 lanes, two runs | 99 and 100 Gbit | 105 and 108 Gbit |

Cubic's window falls to some 40 packets at that loss, and fourteen such lanes cannot fill the link whatever we do above them.
BBR costs up to a core more at the source, presumably for its pacing timers.
A later trace bore that out: four TLS records are 464 bytes more than the kernel's largest packet, and the remainder set a timer, so that a send took 38 µs in place of 10.
Records now go in 37 whole segments at a time.

We feared BBR's `PROBE_RTT`, which cuts a window to four packets for 200 ms, every 10 s. In a postcopy of 14 s at 10 Gbit,
the slowest of 1,607 faults took 31 ms, against 21 with cubic, while the link itself was up to 10 and 19 ms late.
So it did not cost 200 ms, and a smaller cost is not ruled out.

## Lost tails
TCP notices a loss at once if later packets arrive. A `Request`, an `Ack` and the end of each burst have none behind them.
`TCP_RTO_MIN_US` helps less than its name suggests, since the kernel refuses less than two ticks, which is 8 ms here. And on older
kernels it is missing. So a lane whose bytes stay unacknowledged for a round trip and a half sends an empty `Filler`, whose
acknowledgement reveals the loss.

One vCPU faults on 4 KiB pages, at 1 Gbit with 1% of loss. Each row is three runs of about 1,450 faults, on three quiet VMs of 8 cores,
where the link slept and was 1 to 3 ms late at p99.

| with BBR | p50 (ms) | p99 (ms) | lanes that reconnected |
| --- | --- | --- | --- |
| Neither | 1.5 to 1.6 | 16.7 to 17.5 | 1, 1, 1 |
| The short timer | 1.5 to 1.8 | 16.1 to 17.4 | 0, 0, 0 |
| The probe | 1.8 to 2.1 | 4.8 to 5.1 | 1, 1, 3 |
| Both | 1.8 to 2.4 | 4.8, 4.8 and 10.0 | 0, 0, 0 |

The probe cures the tail, and the timer the reconnects. With the probe the median rose by 0.3 ms and the link was 3 to 4% less busy,
and we did not find out why. At 25 Gbit and 0.1%, one run each way had the same median and the same share.

**With cubic the timer must not be that short.** By the kernel's source, cubic halves its window for each timeout that it has been idle, so at 8 ms the lanes
would go cold between two heartbeats. Its timer is therefore a quarter longer than a heartbeat.
That still reconnects when an idle lane loses two packets in a row: in 2 of 3 such runs with cubic. `TCP_THIN_LINEAR_TIMEOUTS` left that
at 2 of 6, which shows nothing, so it is not used.

## Cold lanes
The first fault after the switchover, on 2 MiB pages, on a quiet machine. It needs 1.07 ms on the wire.

| | warmed up | cold |
| --- | --- | --- |
| BBR | 1.49 and 1.97 ms | 3.61 ms (and 10.35, when the link was 15 ms late) |
| Cubic | 1.49 and 1.63 ms | 3.51 and 3.81 ms |
| BBR, with the kernel's default socket buffers | 1.84 ms | 4.30 ms |

A lane sends one window of padding, waits for its acknowledgement, and repeats that until its window is a third of what the path holds.
So a slow link or a loopback gets none. Sending precopy's first blocks there would waste nothing, but pure postcopy has none, and it would put bulk
under the urgent mark.

## With grants
The table in [docs/network.md](../../docs/network.md) is with grants as they were first built. No quiet machine of 32 cores could be had,
so it is at 10 Gbit, on three VMs of 8 cores, of which the link took three. Their hosts held them up at times. Of 42 runs, the table has the 19 in which the link was under
100 µs late at p99, which is one to five for each figure. In the others it was up to 7.7 ms late, and the p99 on a clean link reached 14 ms with either congestion control.

On a clean link BBR carried about 4% less than cubic, for 1.2 to 1.4 cores at the source against 0.9. Under loss and beside tenants its p99 was a thirteenth and a fifth of cubic's.
Over bare loopback on a busy machine, 8 lanes carried 86 and 101 Gbit with BBR and 101 and 109 with cubic, and 6 lanes 75 and 73.

`./dev chaos --packets --seed 1 --migrations 150` kept every promise on one of those VMs. **On a machine with a load of 100 to 230 it did not:** in seed 3
(0.5 Gbit, 128 KiB of buffer, a tenant) a VM of 32 MiB took 74 s and then over 135 s, where it takes 1 to 8 s on quiet cores. The earlier control had passed that seed on a less loaded machine.

## Between separate machines
Three VMs of 8 AMD EPYC cores, with TLS, an MTU of 1500, and a tunnel between them that was capped at 300 Mbit. `link.rate` was
280 Mbit. A VM of 128 MiB on 2 MiB pages is rewritten during one pass, so it crosses twice, which takes at least 7.7 s. Four vCPUs then fault about
once a second each, and a page needs 60 ms on the wire. The tenants are four cubic flows of iperf3 from the source. Each row is one run, with 12 to 43 faults.

| round trip, loss | | total (s) | fault p50, slowest (ms) | tenants (Mbit) | total with the earlier control |
| --- | --- | --- | --- | --- | --- |
| 2 ms, none | BBR | 9.1 | 65, 104 | | |
| | cubic | 10.1 | 67, 113 | | |
| | BBR, tenants | 18.6 | 111, 222 | 181 | |
| | cubic, tenants | 32.2 | 443, 863 | 219 | |
| | BBR, two sources at once | 17.4 and 18.9 | 94, 219 and 110, 255 | | |
| | BBR, `link.rate` left at 25 Gbit | 9.2 | 184, 296 | | |
| 10 ms, 0.1% | BBR | 11.1 | 77, 118 | | 8.3 |
| | cubic | 24.3 | 300, 738 | | 15.6 |
| | BBR, tenants | 20.1 | 96, 386 | 147 | 11.4 |
| | cubic, tenants | 25.7 | 265, 569 | 141 | 15.9 |
| | BBR, `link.rate` left at 25 Gbit | 8.5 | 441, 660 | | |

Each of these moves completed with its memory right, and no lane reconnected. BBR won every pair, here too. Two results are poor, and are the
control's and not TCP's. On the lossy path, grants as first built were slower than the control that they replaced. And a `link.rate` that is
ninety times too high cost no time, but made faults three to six times as slow. The tunnel's speed varies, so read all of these as sizes.
