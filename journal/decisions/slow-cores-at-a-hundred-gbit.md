# Slow cores at 100 Gbit

**Problem.** fast-1g's slowest fault took 142 ms for a promised 91, with the link a third idle. An earlier series had shown 105 to 114. And heavy writers on six cores leave the link idle for two thirds of their postcopy.

**Choice.** Nothing was changed, and **both are still missed.** In both the source's cores are full, and three quarters of their time go to the cipher, the hash and the kernel's copy. No trial gained over an eighth.

All figures are from a quiet Zen 3 of 32 cores, with TLS. A star marks a void run.

## A fault on 1 GiB
**There was no regression.** The earlier series had Debian 13's ipsec-mb 2.0, and the later one Debian 12's 1.3, which [cannot use VAES on this processor](vaes-without-avx512.md).

fast-1g with 10 GiB, in ms:

| | median fault | slowest |
| --- | --- | --- |
| As it is, with ipsec-mb 1.3 | 131, 127, 128 | 136, 133, 140 |
| No [breaks](priorities.md) on urgent lanes, which would let the kernel stop them for 50 ms | 123\*, 122\* | 130\*, 132\* |
| A break of 430 µs in 8 ms, in place of 80 in 1 | 128, 97 | 134, 123 |
| The library's older routines for AVX | 117, 119 | 136, 122 |
| Three packets to a send | 131, 125 | 142, 139 |
| The last three together | 115\*, 125 | 118\*, 144 |
| **As it is, with ipsec-mb 2.0** | 99, 106, 106 | **109, 112, 109** |
| That, the longer breaks and the larger sends | 101\* | 104\* |

The whole scenario, with ipsec-mb 2.0, had 108 and 118 in one run.

The eight lanes used 9.9 CPU seconds in a postcopy of 1.31 s, so their eight cores were full. With ipsec-mb 1.3:

| share of the lanes' samples | cipher | the kernel's copy | the copy into the page |
| --- | --- | --- | --- |
| Source | 36% | 21% | |
| Destination, at 78% of the source's time | 46% | 12% | 5% |

The rest is spread over the kernel's TCP, with no part over 6%. At that cost, 91 ms need about twelve cores, and a channel has at most eight lanes.

**Sending without the copy** was tried in a small program on a crowded Zen 5: seal into a ring of shared memory, and `sendfile` from there, through a proxy on loopback.
The sender took 0.72 and 0.70 CPU seconds for a GiB, against 0.64 and 0.67 with `send`, and the receiver 0.70 and 0.68 against 0.60. So it was not built. A real NIC may differ.

## Heavy writers on six cores
One VM of 6 GiB, whose 64 vCPUs rewrite 5.5 GB/s in records of 8 KiB. Each agent has six cores. Two runs each:

| | fault p50, ms | p99 | postcopy, ms | link busy then, % | total, s |
| --- | --- | --- | --- | --- | --- |
| As it is | 3.3, 3.4 | 9.4, 8.3 | 180, 190 | 37, 35 | 2.89, 3.07 |
| `link.bulk_lanes` at 6, one for each core | 2.0, 2.5 | 6.2, 7.6 | 120, 150 | 33, 33 | 2.77, 2.86 |
| A break of 230 µs in 4 ms | 2.1, 2.4 | 7.0, 8.8 | 130, 140 | 35, 39 | 2.62, 2.68 |
| The older routines for AVX | 3.0, 3.0 | 8.4, 8.6 | 170, 170 | 38, 36 | 2.82, 2.79 |
| No hashing after the pause | 3.3, 3.5 | 9.3, 8.5 | 190, 190 | 39, 40 | 2.98, 3.31 |
| ipsec-mb 2.0 | 2.8, 2.9 | 7.9, 7.4 | 170, 170 | 36, 41 | 2.62, 2.73 |

The source used 16.4 CPU seconds in 2.89 s, which is 5.7 of its six cores. Its lanes spent 27% in the cipher, 20% in hashing and 13% in the kernel's copy.
So six such cores carry about 4.5 GB/s, and the link idles because it is nearly three times as fast. fast-busy-2m with 12 GiB, on eight cores, had it 49% busy, and 57%\* with ipsec-mb 2.0.

## Wrong guesses
- **That hashing blocks which have wholly changed is waste.** Without it the link was busier, and postcopy no shorter.
- **That the write gate held these back too.** At 100 Gbit it had room for 15 slices already.

## What is left to try
Bulk lanes that outnumber the cores take turns at each break, and that costs precopy about a tenth. The second and third rows both spare them this, and leave a quarter less to postcopy.
Longer runs for all threads would keep ordinary ones from a core for 4 ms. So try them only for bulk, while `Breaks` finds the cores crowded, or call no more bulk lanes than the agent has cores.
Either has to be timed on convoy, reserved-cores and fast-drain first.

The switches are in [slow-cores-at-a-hundred-gbit-trials.patch](slow-cores-at-a-hundred-gbit-trials.patch), which is only for reading.
