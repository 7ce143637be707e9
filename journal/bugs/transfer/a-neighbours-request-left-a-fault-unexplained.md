# `explain` now and then left much of a fault on a small page unexplained

**Fixed.** Cost: one optional field in `SlowFault`. With a destination that lacks it, the old answer is given.

Found by the audit, which saw `49% behind bulk, 48% unexplained` in 1 of 31 starved runs of `test_a_frame_of_bulk_on_a_crawling_link`, and no cause.

**Cause.** Holding all ten slow faults of a move to 90%, with six moves on one core, showed it in 3 of 24 moves, at 11 to 17%. The trace of one had the cause.
Events name a page by its chunk, which 64 small pages share, and a request is repeated on other lanes. A late copy of the request for a *neighbour* was taken for
the start of this fault at the source. Nothing was being done for the page yet, so nothing claimed that time, which was really the network's.

**Fix.** The event of a request says where in its chunk the page lies, the destination says the same of the fault, and the source matches the two.
The same trial then passed 72 of 72. The audit's own run left no trace, so that its 48% had this cause is likely, and not proven.

**Wrong guess.** That a lane which waits for its turn with bulk in hand claims nothing. In the trace the lane held an urgent frame, and its wait was claimed.

**Test.** `FaultParts.ALateRequestForAnotherSmallPageOfTheChunkIsNotTheFaults`.
