# The link's rate stayed low for as long as faults filled it

**Fixed.** b1b81e6d has this bug.

Found in the search for [another collapse](faults-starve-bulk-of-the-lock.md). In the simulator, 96 vCPUs scan 2 GiB of small pages, and the link drops to 2 Gbit for the first 100 ms of postcopy.

| | faults, of 524,288 pages | postcopy, s | late, s |
| --- | --- | --- | --- |
| without the drop | 850 to 910 | 0.69 | 0 |
| b1b81e6d | 520,501 | 3.01 | 2.98 |
| with batches of small faults | 84,223 | 1.15 | 0.78 |
| and this fix | 22,168 | 0.83 | 0.21 |

**Cause.** Faults go at the nominal rate, but are booked at the rate that `Capacity` has found, and bulk waits for a gap in those bookings. Faults that exceed the low rate leave none.
Only rounds of bulk raised the rate. Faults proved no more than they carried themselves, which left bulk nothing, and without bulk the faults go on.

**Fix.** A round of faults also raises a rate that is under the nominal one, if no bulk was heard of in it, most of its frames should have queued at that rate, and no queue stood.
Raising it for every punctual round of faults was not tried: a few faults say nothing of a slow link, and bulk would then pile up in front of the next.

**On real processes** it gains nothing by itself, because the source's lock starves bulk first. With 4 GiB on 32 EPYC cores there were 114,000 to 241,000 faults with it, and 80,000 to 202,000 without, mostly in void runs.
In turn with the code before it, thin-storm had a p99 of 9.1, 6.7, 8.0, 6.9, 7.6 and 16.6 (void) ms, against 7.1, 7.8, 6.4, 40 (void), 6.6 and 8.8. small-page-storm had 6.0, 5.7 and 5.2, against 6.0, 5.2 and 5.1. In the simulator neither changes, and of all scenarios' figures eleven move, by 0.1% or less.

**Tests.** [test_slow_spells.py](../../../tests/transfer/test_slow_spells.py). In [flow_test.cc](../../../src/core/link/flow_test.cc), `BulkResumesAfterASlowSpellThoughFaultsExceedTheRateThatWasFound` and `FaultsAloneDoNotRaiseTheRateOfALinkThatIsStillSlow`.
