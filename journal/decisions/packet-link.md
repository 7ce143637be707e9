# A link of real packets

**Problem.** Every earlier figure went through [a TCP proxy](link-emulator.md). The agents' own TCP saw a loopback, and
so never met a delay, a full buffer, a lost packet or another tenant's flow. Our kernel has no netem to put that right.

**Options.** A second emulator with a model of its own, or one model for both. Workers that each read and write their own
flows, as in the proxy, or one reader and several writers.

**Choice.** TUN devices between network namespaces, on the proxy's own `Wire`, which gained a buffer and a second
queue. Two threads read, one keeps time, and four write. [lab/link](../../lab/link/README.md#the-link-of-packets) describes it.

## Why so
- **One model.** A 64 KiB packet from the kernel is a train of 1500-byte ones. Losing one, dropping the tail and letting
  an urgent packet cut in are then all the same operation, on a range of bytes, which `Wire` did already. Cutting each
  train into its 45 packets would have meant two million writes a second.
- **Readers do not write.** A worker that also wrote would be away for the length of a write, which runs the receiver's TCP.
  This was reasoned, and not built.
- **Writers are not tied to flows.** Three lanes carry most of a move, and a hash would often have put two of them on one thread.
- **Tenants are real cubic sockets** in namespaces of their own. They send with `sendfile` and discard with `MSG_TRUNC`,
  so they take almost no core from the hosts.

## How exact it is
`./dev trial link --only packets`, once, on a quiet VM of 8 AMD EPYC cores, which left three to iperf3. The link is
25 Gbit and 200 µs each way. With no link, the ping-pong took 9 µs.

| | measured | ideal | the link's own lateness, p99 and longest |
| --- | --- | --- | --- |
| Round trip, idle, p50 and p99 | 422 and 467 µs | 409 | 35 and 116 µs |
| The same beside 15 Gbit | 428 and 478 µs | | 125 µs and 4.7 ms |
| The same beside 4 tenants | 1,570 and 1,752 µs | 1,751 with a full buffer | 59 µs and 6.1 ms |
| The same with priority | 430 and 492 µs | 409 | 73 µs and 1.9 ms |
| iperf3, 4 cubic streams | 24.999 Gbit | 25 | 86 µs and 1.5 ms |
| 56 streams | 24.922 Gbit | 25 | 0.9 and 8.6 ms |
| 1 stream | **12.551 Gbit** | 25 | 2.2 and 8.2 ms |
| 1 stream with 0.1% loss | 0.793 Gbit | about 1.1, by Mathis's formula for Reno | 26 and 228 µs |
| Unshaped, 6 streams | 41.066 Gbit | | 192 µs and 6.0 ms |

The link's own count of bytes agreed with iperf3's within 0.3% in every row.

- **One connection gets only half of the link**, and its packets are then late. We take that for its one writer, which
  cannot be shared without reordering. The mover uses three lanes or more, but a lone tenant flow may be too gentle.
- **It needs quiet cores.** At a load of 60 to 115 on 32 cores it was 1 to 9 ms late at p99, and four streams carried
  12 Gbit. Look at `link.late_p99_us` before believing a run.

## Keeping up, and saying when it has not
**Problem.** Those figures are of a first design, in which one thread read and kept time. Beside tenants it fell behind, and packets
queued in the devices, [without priority](grants.md#why-it-misses-on-links-of-packets-at-25-gbit). `late_p99_us`, which voids a run, left out
reading and the write itself: with the emulator stopped for 400 ms, it once said 5 ms.

**Choice.** Each device has two queues with a reader each, and data is timed by TCP's own timestamp, so a late read changes nothing.
Any free writer serves any flow. Lateness runs from sending to the end of the write, on both kinds of link.

One run each, on a VM of 32 cores that ran nothing else, but whose host took 0.3 to 8 s of steal in a scenario. Lateness is at p99, in µs.
The first design's figures leave out the write itself, and its reading is an upper bound.

| | first design: late + read late | new: late (of it, reading) |
| --- | --- | --- |
| iperf3, 4 streams, 24.999 Gbit in both | 110 + 34 | 202 (12) |
| The same beside 4 tenants, 25.0 Gbit in all | 72 + 37 | 131 (13) |
| 56 streams | 828 + 381 | **383** (14) |
| 24 Gbit offered in writes of 4 KiB | 14.6 Gbit; 4,733 + 28,013 | 24.0 Gbit; **1,529** (1,295) |
| Unshaped | 40 Gbit | 50 Gbit |
| Round trip with priority beside tenants, p50 and p99 | 435 and 812 µs | 423 and 487 µs |
| packet-priority, and its fault p99 | 618 + 2,663; 6.9 ms | **306** (13); 3.8 ms |
| packet-tenants | 301 + 636; 7.2 ms | 233 (15); 7.3 ms |
| packet-busy-2m at 8 GiB | 566 + 985; 3.1 ms, 88% busy | 227 (13); 3.0 ms, 93% busy |
| packet-three-sources | 440 + 591; 4.1 ms, 89% busy | **6,893** (20); 18.9 ms, 79% busy |

At 4 GiB and with under a second of steal, packet-priority was 163 µs late and packet-busy-2m 172.

- **Writes cost by the packet, more than by the byte.** 24 Gbit in writes of 16 KiB left the writers 4,434 µs late. They now join the
  packets of a flow that have piled up, as a NIC's receive offload does, and that gave 286.
- **A sender within the rate can still make it late**, with very small packets, as above. So can one connection of 24 Gbit through the
  proxy, whose one thread was then 1,495 µs late.
- **Tried:** not to count a late read where the packet would have queued anyway. It took a tenth off the p99 at most, and was left out.
- **In packet-three-sources packets waited for their writers**, and it was as bad in two more runs, under 7 and 21 s of steal.
  We suspected threads that slept for the writers' mutex, and nobody sleeps for it now. The table is from before that change, and
  **the cure is not shown**: two runs after it, under 6 and 39 s of steal, were 1.3 ms and over 10 ms late. In that batch
  packet-priority was 224 µs late, packet-tenants 273 and packet-busy-2m 241, with about 2 s of steal each.

## What it showed of the mover
This is the mover as it was: cubic, no warm-up, and the control of [bounding-bulk](../replaced/bounding-bulk.md). One run each on 32
cores that ran nothing else, with smaller VMs than the scenarios have. The link was 71 to 144 µs late at p99, and up to 5.5 ms.

| scenario | each VM | fault p50, p99 (ms) | must | busy | mover + tenants (Gbit) | dropped |
| --- | --- | --- | --- | --- | --- | --- |
| packet-busy-2m | 8 GiB | 2.0, 6.4 | 5 | 92% | 19.6 | 0 |
| packet-lone-fault-1g | 4 GiB | 362, 411 | 348.6 | 89% | 20.4 | 1,390 |
| packet-shallow | 4 GiB | 2.3, 6.4 | 5 | 91% | 20.8 | 396 |
| packet-lossy | 2 GiB | 70, 159 | 7 | 31% | 7.4 | 0 |
| packet-tenants | 1 GiB | 4.6, 10.9 | 15 | 97% | 9.9 + 14.7 | 675 |
| packet-priority | 1 GiB | 4.6, 34.6 | 5 | 98% | 5.1 + 16.8 | 162 |
| packet-three-sources | 2 GiB | 1.9, 4.2 | 5 | 92% | 21.7 | 0 |

On that machine the agents took 3.5 to 4 cores for the full link, and so were too slow to overflow the shallow buffer much.
On a faster and busier one, where they took 2, packet-shallow had a p99 of 39 ms and 18,884 drops. There packet-tenants got
1.2 Gbit, and at its full size had not finished after two minutes. [tcp-settings](tcp-settings.md) is the first part of the answer.

## Mistakes
- A packet was first timed before it was read. When the reader lost its core in between, the packet crossed early, and a
  round trip of 400 µs took 352. It is now timed afterwards.
- The first run of `./dev chaos --packets` broke promises in 17 of 21 episodes. The rig had restarted killed agents outside their
  namespaces. With that mended, one of 33 failed, and rightly: beside one tenant flow, a handover starved for over 5 s.
