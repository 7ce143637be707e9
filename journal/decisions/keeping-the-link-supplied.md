# Keeping the link supplied in precopy

**Problem.** In crowd's precopy the link was 88% busy, where b1b81e6d had 93, and `explain` blamed comparing for 8%. A drain's first VM had 77 to 81%.
Near the guest's own rate, each idle percent leaves about 4% more memory to postcopy.

**Cause.** Comparing had not become slower. Two changes had each capped the source at three bulk lanes, which fill 25 Gbit on a Zen 5, and four fifths of it on a Zen 3 with Debian 12's cipher.
- **[The write gate](write-gate.md)** (54b80be4) counts a slice as queued while its lane seals and sends it. A bound of 512 KiB held three slices of 128 KiB, so a fourth lane only slept at the gate.
- **[Long frames](long-frames-in-precopy.md)** (c323a836). A lane woke another if its frame left under 100 µs queued. A frame of 1 MiB is 335 µs by itself, so that never happened.

`explain` charges a gap to whatever the next frame's lane was doing. When all lanes are late, that is the step before the frame.

**Choice.** A slice is 64 KiB, so seven lanes can write at once. In precopy a lane that sends wakes another unless the next frame is waiting already. A long frame has its turn 100 µs earlier, and the window allows for hosts that are slow with long frames.

## What each change gained
One run each on a quiet Zen 3 of 32 cores, with TLS, before precopy sent the coldest blocks first. "crowd" has 4 GiB here, and "database" is drain's first VM alone, with 4 GiB. A star marks a void run.

| | crowd: busy, % | its fault p99, ms | total, s | CPU s, source + destination | database: busy, % | total, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 80.4\* | 55 | 3.91 | 18.1 + 11.1 | 83.4 | 1.77 |
| A lane is woken if the link had to wait, alone | 81.9 | 51 | 4.37 | 21.6 + 13.2 | 83.1 | 1.75 |
| **Slices of 64 KiB,** alone | 94.3 | 35 | 3.47 | 13.8 + 9.9 | 90.6 | 1.61 |
| Both. All rows below have them | 94.9 | 35 | 3.45 | 14.1 + 10.1 | 91.9 | 1.59 |
| Without **waiting at the gate until two slices fit** | 94.3 | 36 | 3.45 | 14.2 + 10.0 | 91.7 | 1.59 |
| **A lane is woken unless the next frame waits** | 94.9 | 35 | 3.42 | 13.9 + 10.1 | 91.9 | 1.60 |
| **A turn that is 100 µs earlier** | 96.5 | 34 | 3.32 | 14.4 + 10.4 | 93.5 | 1.56 |
| A window that is 400 µs wider | 96.5 | 34 | 3.34 | 14.3 + 10.3 | 94.1 | 1.56 |
| The last three together | 97.0\* | 33 | 3.32 | 15.3 + 11.0 | 94.5 | 1.55 |
| Those, and three frames may wait in place of two | 96.8\* | 33 | 3.35 | 15.4 + 11.1 | 94.0 | 1.58 |

The bold ones are in the product, and the window in another form: see below. Waking sooner took the gaps for comparing from 1.6% to under 0.5, but alone it only turned them into gaps for late threads and a full window.
The smaller slices also save CPU time, and hold after the pause. busy-2m took 13.2 s and 63 + 42 CPU seconds before, and 11.5 s and 49 + 38 with the slices, the earlier turn and the wider window. Its postcopy went from 87% busy to 95, and its p99 from 3.9 ms to 3.6. Both runs were void.

In the simulator, with cores that seal 1.2 GB/s, a first pass fills 72% of the link before, 84% with more lanes woken, and over 97% with the slices too. `LinkSupply.*` holds that.

## The whole scenarios
These ran on such a machine with the bold changes, and with precopy's first form of sending the coldest blocks first, whose pieces have 2 to 6 blocks. The host stole time in the void runs.

| | crowd: busy, % | fault p99, ms | total, s | drain's first VM: busy, % | its precopy, s |
| --- | --- | --- | --- | --- | --- |
| The window as it was | 89.2\*, 97.8, 96.8 | 33\*, 26, 28 | 18.3\*, 14.8, 15.2 | 86.3\*, 93.6, 93.0 | 2.50\*, 2.31, 2.33 |
| 400 µs wider | 92.9\*, 99.3 | 32\*, 22 | 14.8\*, 14.5 | 93.2\*, 95.3 | 2.31\*, 2.27 |
| 100 µs wider | 96.9\* | 29\* | 15.6\* | | |

**The window** held a round trip and the hosts' *usual* time, so every frame that took longer than usual closed it. A fixed 400 µs more would pile up one more MiB on any link that stops, which a test of the window forbids for punctual hosts.
So with long frames the hosts' usual time now counts twice, up to one more frame, which is 335 µs at 25 Gbit. A Zen 3 takes about 500 µs longer to write a frame than the link to carry it, so it should get all of that.
**This form was not timed on real processes.** It costs slow hosts up to 1 MiB more in the queue of a link that stops or slows, and only while no VM can fault.

## Not kept
- **Three waiting frames,** and longer runs between a lane's breaks, gained nothing that one run could show.
- **No gate in precopy** gained no more than the smaller slices in the simulator, and would give up the bound.

The switches are in [keeping-the-link-supplied-trials.patch](keeping-the-link-supplied-trials.patch), which is only for reading.

## Wrong guesses
- **That too few lanes were woken, and that was all.** By itself, curing that gained 1.5% and cost a fifth more CPU time. The simulator showed why in a minute, once its cores were made as slow as a Zen 3's.
- **That a fast machine would show it.** On a Zen 5 the old code had the link 95% busy.

## What stands in the way
A pass of small patches cannot fill the link, and should not: a block of 4 KiB is read and hashed for some 300 bytes on the wire. That is the 3% of "comparing" that the database keeps.
Only the next VM in line could use that time. Another 1% of so small a VM is the wait for its first pages to be zeroed, which takes 15 ms.
