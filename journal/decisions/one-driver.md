# One driver for the agent and the simulator

**Problem.** [The simulator](../replaced/simulator.md) ran the shipped core, but under a hand copy of the agent's threads (the
*driver*). The copy had drifted, and took hashing to be free.

**Options.** Rewrite the threads' loops as coroutines or as state machines, for both. Or keep them blocking, and run
them on fibers in the simulator.

**Choice.** They stay blocking, in `src/driver`, over virtual interfaces that the agent and the simulator each
implement. The other two were not built: they would have rewritten a data path that works, and put a scheduler of our
own in the path of every fault.

## What it took
- **Guest memory.** A simulated block is one byte, and 768 GiB must fit. The driver only passes addresses between a VM
  and a connection, so the simulator gives it the address of a block's byte, multiplied by 4096. The interfaces
  therefore deal in frames and payloads: TLS, checksums and the hash itself are not simulated.
- **Killing an agent** throws from wherever each of its threads sleeps, youngest first. Nothing but destructors runs,
  and they only free memory and close connections.
- **Switching fibers** is fifteen instructions of our own, since `swapcontext` makes a system call each time.
  AddressSanitizer is told of each switch.
- **Speed.** On a busy machine `--full-size` took 1.02 min, against 1.04 min with the copy. All 28 bugs that we plant to
  test the simulator are still caught, and six new ones in the log, holes and payloads. A seventh, to trust page
  tracking that starts after a log has failed, passed 100,000 seeds: it does no harm, as a page that was never
  write-protected is never called clean.

## What it found
| finding | how | cure |
| --- | --- | --- |
| A source whose process was stopped took that silence for [a slow destination](slow-destination.md), and allowed one connection (*lane*) a long timeout. That lane was then not dropped after a blackhole, and was given chunks that vCPUs needed | The old failure of seed 1081036486, a wait of 170 ms; and 1 of 600,000 new seeds, 231 ms | Silence counts only while the lane was listening |
| That long timeout applies for 8 s, but a lane with a full socket slept through its end. After a stop of 39 s it would have waited 78 s for a dead host, with nothing in the status | 1 of 600,000 | The lane looks again when the long timeout ends |
| Frames without data queued for 10 ms at the destination, ahead of a small page | 1 of 600,000 | Found on real small pages at the same time, and mended there |
| Acknowledgements of several lanes come out of order, so the pacer measured up to 28 Gbit on a link of 9, and crept up to 10.25 | 1 of 300,000: 543 KiB of bulk ahead | It sorts them into the order of sending. Sorting by arrival was a wrong guess: large and small frames have different clock offsets, and 1 of 500,000 seeds failed |

One is not mended. In 1 of 200,000 seeds, eight VMs on a link that had dropped to 9 Gbit had 514 KiB of bulk ahead of a
fault, where 512 are allowed. The likely cause: the pacer takes a run of frames that together are smaller than a chunk
as proof of the full rate, so frequent faults on small pages keep it from slowing down. Ignoring such runs would also
make it slow down more readily on a real link, and has to be timed on one first.

## Predicting real runs
The simulator can also play a benchmark's scenario, with a cost for each kind of work. The costs were taken from earlier
measurements or estimated, and not fitted to these runs. The real runs are from a quiet machine, before the hash pool,
when a host hashed 31 GB/s.

| scenario | postcopy s: real, simulated | stall s | total s |
| --- | --- | --- | --- |
| database-2m | 1.17 to 1.22, 1.03 | 39.6 to 42.0, 31.9 | 10.7 to 11.0, 10.0 |
| logged-database-2m | 0.57 to 0.73, 0.69 | 0.3, **0.06** | 10.2 to 10.6, 9.6 |
| big-database | 0.55 to 0.57, **0.37** | 7.8 to 11.4, **0.005** | 28.4 to 30.4, 27.3 |
| big-database without its log | 2.23 to 2.46, 1.94 | 643 to 705, **453** | 29.1 to 29.7, 27.4 |

That rate was taken for the memory's limit, but with the pool a host hashes 55 to 65 GB/s, so the simulator now takes 60.
It then gives database-2m 0.82, 15.4 and 9.9 s, where one real run on a busy machine gave 0.93, 20.4 and 10.4. The
figures with a log hardly move.

All figures on this page are from before writers that cycle through memory
[were spared the dirty log's traps](dirty-log.md). That moved little: big-database then gave 0.38, 0.02 and 27.9 s, and
at 768 GiB 4.6, 4.1 and 434 s.

The bold figures miss by more than 30%, and all are too good. With a log, the simulated passes shrink until the rest
fits the pause, so hardly any vCPU faults. The real stall of big-database is about 30 ms for each vCPU, which is what we
would see if the remaining memory only just failed to fit in the pause. That is a guess. What the simulator leaves out
is that 300 vCPUs, both agents and the link share one machine's cores and memory. Trust it for totals and for postcopy
that hashing or the link holds up, and not for small stalls.

## At full size
These are big-database with more memory. The eight VMs divide its vCPUs and its writes among them.

| | passes | total s | blackout ms | postcopy s | stall s | late s |
| --- | --- | --- | --- | --- | --- | --- |
| 768 GiB with the log | 22 | 425 | 67 | 5.1 | 5.1 | 0.06 |
| 768 GiB without | 6 | 437 | 7 | 17.0 | 3,431 | 11.5 |
| each of eight VMs of 96 GiB, with logs | 19 to 44 | 416 to 418 | 13 to 26 | 0.9 to 5.3 | up to 2.1 | up to 0.02 |

None of these is mended here.
- **Without a log the VM crawls for 17 s.** Reading 768 GiB at 60 GB/s takes 14 s of that. At 31 GB/s postcopy took
  31 s, with a stall of 7,216 s. Only a log removes it.
- **With a log the blackout grows with memory,** because the handover waits for the last read of the log and for the
  bitmaps of clean pages. Of the 67 ms, 40 are reading the log, at the speed of QEMU's, and 6 are waking vCPUs. Handing
  over sooner would trade that for faults that have to hash whole pages.
- **Eight VMs share the link evenly,** so none leaves before 416 s, and seven are in postcopy together for about 5 s.
  The eighth, which came last, needed 1 s.
