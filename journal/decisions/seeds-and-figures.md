# Fixed seeds, a soak, and a table of figures

> **Partly replaced.** The table of figures is no longer committed: it is [computed for two commits and compared](checks-for-many-authors.md).

**Problem.** `./dev test` drew about 10,000 fresh seeds, so a newcomer's first run could fail for a bug that nobody had seen. Seeds that had once failed were mostly kept
only in this journal. And figures had slipped between releases with no test to say at which commit, since timings on a shared machine cannot be asserted.

## Seeds
**Choice.** One file, [seeds.txt](../../lab/seeds.txt), which CMake, the tests and `./dev soak` all read. A family's sample is a range there, and a round of the soak draws as many,
so the two cannot drift apart. The soak only starts the lab's own tools, so each line that it prints replays a run.

A fixed seed is weak protection. Any change to the driver's calls moves its timing, and the three open seeds all pass at present with their causes unmended.
So a mend still needs a test that aims at it. Real processes replay a seed's faults and not its timing, so fixed seeds make chaos less of a lottery and no more.

The fuzzers keep their fresh seeds. They are not part of `./dev test`, and an input that fails is its own replay.

## Figures
| option | why not |
| --- | --- |
| A tolerance around each figure | Many small slips would pass, and each figure would need its own |
| Full size | At a quarter, two seeds of all scenarios already took 240 s of CPU. With a sixteenth of the ballast they take 105 |
| 1 GiB for every VM | A move is over in 0.4 s, and a VM on 1 GiB pages has one page |
| One seed | Faults are few, so p99 differs by a fifth between the two seeds of slow-link. One column would hide that |

**Choice.** Exact figures of two seeds, at a quarter of the size. To play 38 of the 39 scenarios, the simulator learned events, ballast, `agent_cores` and a `trap_us` for each VM.

**Is it the same everywhere?** It was with 5, 6 and 7 jobs, with random addresses, and with a heap that is filled with a pattern. Nothing that the simulator runs iterates over a hash table.
glibc picks its `pow`, `exp` and `log` by the CPU, and their results do differ in the last bit. That changed no figure, but could round one nanosecond the other way,
so the table is made with the plain versions. Other architectures fuse multiplications and additions, so the test skips there.

**Does it notice?** An urgent lead of 150 µs in place of 200 changed 233 of its figures, and a `kLeastGain` of 0.7 in place of 0.75 changed 34.
