# A fault found more bulk ahead of it than the bound

**Fixed.** Cost: a frame of bulk joins the queue 63 µs before the link needs it and not 68, and 42 µs and not 63 while the rate is in doubt. So a late thread leaves more gaps. The rate rises half as fast at most.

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

Each test fails on the old code. Also, a source that shares its destination keeps its frames to 160 KiB, whatever its share: one run in 500 of `sources` had 513 KiB queued without that.

## Wrong guesses and failed attempts
- The audit guessed that a report moves the schedule forward. In the traces it was the bare sample that was wrong.
- Taking the reported queue off the lead, with the old steps and lead, still left 517 KiB, and 647 at 100 Gbit.
- Halving every step made a link that had been taken for a very slow one come back too slowly. Small rates keep their old steps.
