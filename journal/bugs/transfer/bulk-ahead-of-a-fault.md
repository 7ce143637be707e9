# A fault found more bulk ahead of it than the bound

**Fixed.** Cost: a frame of bulk joins the queue 63 µs before the link needs it and not 68, and 42 µs and not 63 while the rate is in doubt. So a late thread leaves more gaps. The rate rises half as fast at most. In busy-2m that shows neither in the link's use nor in the time.

Found by the soak, and measured by the audit: 14 of 797,800 fresh seeds of the simulator broke "bulk ahead", with up to 600 KiB for 512. That failed about one run of CI in five.

A seed fails only if a fault comes at the worst moment. So for this work the simulator was made to print the most bulk that was queued at *any* steady moment.
That was over the bound in 31 of 60 runs with a wrong `link.rate`, and made each try a matter of seconds.

## Causes, and their cures
| cause | cure | test, in `FlowTest` |
| --- | --- | --- |
| Under the nominal rate, the rate rose over a standing queue until frames were late by the whole tolerance. It went to 27 Gbit on a link of 25 | It never rises over a queue, and falls if the link then carries less. Steps are half as large. What reports show beyond the schedule comes off the lead | `LeavesSlackWhileItLooksForTheRateOfALinkThatIsALittleSlower` |
| Past the nominal rate, one gap in a round emptied the queue, and the round passed for calm. It went to 29 Gbit | It rises only as far as the link has been seen to carry | `DoesNotTakeALinkForFasterBecauseGapsEmptyItsQueue` |
| When a probe ended, frames had their full size and lead at once, on top of its queue | They stay small for three rounds | `KeepsFramesSmallUntilTheQueueOfAProbeHasBeenSeen` |
| A lone frame counted as a sample of the bare path when it was *sent*. If it was read late or lost, up to 60 µs of our own queue passed for delay, and the most punctual report is the one that is believed | It counts once it is acknowledged. It also waits out the 32 KiB of queue that are otherwise ignored | `SendsAnotherFrameAloneIfTheFirstIsNotAcknowledged` |

Each test fails on the old code. On 88d5af0, 20,000 fresh seeds of `packets`, 30,000 of `readers` and 500,000 of `mishaps` passed. Also, a source that shares its destination keeps its frames to 160 KiB, whatever its share: one run in 500 of `sources` had 513 KiB queued without that.

## What it cost
busy-2m, four runs of each in turn on a quiet machine. The first of 95c73a8 was void.

| | 95c73a8 | 88d5af0 |
| --- | --- | --- |
| link busy in postcopy, % (must be 90) | 92.5, 93.6, 94.3, 95.2 | 83.0, 84.6, 85.2, 81.7 |
| total, s | 12.9, 12.8, 12.9, 12.8 | 15.5, 15.3, 14.9, 15.4 |
| fault p99, ms | 4.2, 3.6, 3.5, 3.1 | 3.3, 3.0, 3.4, 3.4 |
| bulk ahead p99, KiB | 375, 295, 294, 327 | 199, 221, 221, 195 |
| most bulk ahead, KiB | 1,260, 754, 487, 895 | 494, 573, 377, 301 |

That was a mistake in the first cure. It took the noise in a real host's reports for a slower link, and so kept a right rate in doubt: in a unit test with 200 µs of noise, for 498 ms of 500.
The jitter is now allowed for, which leaves under 100 (`NoisyReportsDoNotKeepARightRateInDoubt`). Then four more runs of each, in turn. The machine was less quiet: three of the old runs and the first two new ones were void.

| | 95c73a8 | fb62d9c |
| --- | --- | --- |
| link busy in postcopy, % | 93.7, 90.7, 92.4, 92.2 | 92.2, 94.0, 94.4, 94.8 |
| total, s | 13.0, 13.6, 12.9, 12.8 | 12.9, 12.9, 12.5, 12.9 |
| fault p99, ms | 3.6, 5.3, 3.5, 4.3 | 4.3, 3.8, 3.5, 3.5 |
| bulk ahead p99, KiB | 298, 476, 320, 301 | 327, 319, 311, 292 |
| most bulk ahead, KiB | 844, 1,365, 1,208, 959 | 1,270, 1,452, 1,193, 869 |

So the cure costs nothing that these runs can show. Nor does it lower the worst moment on real processes, which is [still open](bulk-ahead-on-real-processes.md).

## Wrong guesses and failed attempts
- The audit guessed that a report moves the schedule forward. In the traces it was the bare sample that was wrong.
- Taking the reported queue off the lead, with the old steps and lead, still left 517 KiB, and 647 at 100 Gbit.
- Halving every step made a link that had been taken for a very slow one come back too slowly. Small rates keep their old steps.
