# Lanes that read zeros starved the vCPUs

**Fixed.** No release had it. Cost: two changes of priority for each batch of over 1 MiB, on each host.

With large batches, `full-size` (768 GiB, mostly zeros) had 5.1 to 5.4 s of late queries, where b1b81e6d has 0.63. They all fell in the first pass.

**Cause.** A batch of zeros takes no time on the link, so nothing makes its lane wait. Eight lanes on each host then read memory at real-time priority, with only their short breaks.
A vCPU that is queued on such a core does not run. That last step is inferred from which cures work: the vCPUs were not traced.

**Options.** All but the last were tried in a prototype, in single runs, on 32 EPYC cores unless marked.

| option | late, s | verdict |
| --- | --- | --- |
| none | 7.4 (void); 8.0 on 22 Xeon cores | |
| Start the dirty log later | 10.1 | A wrong guess: the log's early start is not the cause |
| Cores of their own for the agents | 0.15 | Shows the cause, but is the operator's choice and no cure |
| All bulk at ordinary priority | cured | `thin-storm` then takes 6.8 s, not 4.9 |
| A lane is ordinary from one batch of zeros until its next other batch | 0.17 (Xeon) | It also sleeps as an ordinary thread, and may still be one when a fault needs it |
| **A lane is ordinary only while it reads or writes the zeros** | 0.05 and 0.07 (void, by 1.4 and 2.0% of steal) | Chosen. The move took 35 s |

**Fix.** `Background::run` wraps `BatchReader::diff` at the source and `ArrivingVm::zero` at the destination, for a batch with more blocks than a frame can carry.
`BatchSize` makes such a batch only where most blocks have not had to travel, so the rule needs no state. The lane takes no lock of the core meanwhile, and sleeps and reads requests at its usual priority.

A lane that has lost its core cannot take its priority back, and at the destination it is the one writer of its chunks. So the task thread ends the `Background` at the pause, and restores such lanes from outside.
It repeats that until none is caught between deciding to step down and doing so. From then on zeros are read at real-time priority, so a postcopy that is mostly zeros still takes cores from vCPUs.

**Tests.** [test_reading_zeros.py](../../../tests/transfer/test_reading_zeros.py), and `BackgroundTest` in [background_test.cc](../../../src/os/background_test.cc).
