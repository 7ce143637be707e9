# Staffing bulk lanes by need

**Problem.** busy-2m took 7.7 cores over both hosts to fill 25 Gbit, and the target was 0.7 of that. `Crew` wakes another lane whenever a batch leaves the link short of work,
and that lane soon finds two waiting for the link, and goes back to sleep. A prototype that woke fewer had gone from 3.3/1.9 cores to 2.4/1.6, and from 22.6 Gbit to 19.9.

**Choice.** `Crew` stays as it is. With the link kept as full, staffing by need saved nothing. **The target is missed** on the processor that was measured, at about 7.1 cores.

## What was built
`Staffing` divides the time that either host spends on the latest 32 batches by their time on the link, and keeps that many lanes, with a fifth to spare.
It keeps two at least, and one more for a while if the link has run dry. The lowest lanes do the work. It passed all of the simulator's fixed seeds.

## Figures
busy-2m with 6 GiB, under TLS and BBR, through the proxy, on 32 quiet cores of an EPYC without AVX-512. All rows have our own TLS records. They took turns.
The first run of each of the first four rows was void, with the emulator 260 to 660 µs late at p99.

| | cores, source/destination | fault p99, ms | link busy | total, s |
| --- | --- | --- | --- | --- |
| As it is | 4.19/3.23, 3.81/3.06, 3.95/3.14 | 4.6, 3.1, 3.1 | 94 to 96% | 4.7 to 4.8 |
| Staffing, which chose 5.2 to 5.7 lanes | 4.08/3.33, 3.80/3.12, 3.93/3.16 | 3.5, 4.4, 3.7 | 95 to 96% | 4.7 to 4.8 |
| That, and [a new turn for a late thread](../bugs/transfer/bulk-ahead-on-real-processes.md). All rows below have both | 4.02/3.18, 3.85/3.21, 3.95/3.31 | 5.1, 4.0, 3.4 | 93 to 95% | 4.7 to 4.9 |
| No tail probe after an `Ack`, and a bulk reader sleeps until most of its frame is there (`SO_RCVLOWAT`) | 4.12/3.01, 3.77/2.87, 3.93/3.01 | 3.7, 4.8, 3.6 | 94 to 95% | 4.7 to 4.8 |
| No such probe, a lane that waits for its turn is not woken by input, and fewer urgent lanes are called | 3.81/3.01, 3.75/2.89 | 3.8, 3.9 | 95% | 4.6 to 4.7 |
| Always two lanes | 2.39/1.94 | 3.0 | **78%** | **6.6** |

Each run had 612 to 755 faults, of which the slowest took 4 to 11 ms, no late queries, and a blackout of 3 to 4 ms.

The fourth and fifth rows save about 4% of the whole. Their parts were not measured apart, nor under loss, which is what the probe is for. So none was kept.

## The cause, and the floor
At the median a lane took 200 to 230 µs to seal and send a chunk, which the link carries in 84. That is 2.5 cores before any memory is read.
Two lanes that never wait for the link used 28.6 CPU seconds, against 32 to 36. So sleeping and waking on bulk lanes cost about a seventh of the whole, and no staffing can save more.
The floor on this processor is then about 6 cores. The rest is the cipher, the sockets and the reading of memory.

A profile on a crowded machine with AVX-512 says the same. These are shares of the bulk lanes' samples, in one run.

| | sockets | reading and hashing | cipher | sleeping and waking | the core | its lock |
| --- | --- | --- | --- | --- | --- | --- |
| Source | 37% | 19% | 11% | 12% | 5% | 1% |
| Destination | 37% | | 16% | 20% | under 1% | under 1% |

At 100 Gbit, fast-busy-2m with 6 GiB kept the link 49% busy without staffing and 50% with it, on 6.1/5.8 cores, in one run each. The p99 was 8.2 and 5.6 ms.
A batch of 1 MiB took 1.2 to 1.4 ms to write, while urgent lanes shared the eight cores. So that misses its 75 Gbit too.

## Wrong guesses
- **That the prototype's saving came from fewer wake-ups.** For each byte it was 12%. The rest came from sending less.
- **That the lock costs much.** It is 1% of a bulk lane's time.

## What is left to try
- Staffing on a quiet processor with AVX-512, where two or three lanes may do.
- `SO_RCVLOWAT` by itself. The destination's readers sleep several times in each frame, and it is the likeliest cause of their saving.

## The code
[staffing.patch](staffing.patch) applies to 3e397f65. [staffing-trial.patch](staffing-trial.patch) has the switches of the other rows, and the logging. It is only for reading.
