# A drain succeeded on a report that had been held up

**Fixed.** Cost: a host that comes back is shown as silent for one more round trip.

Found by an independent tester.

**How it showed.** A cordoned host's packets to the planner took 3 s. A VM was booted there, and `drain` exited with 0.

**Cause.** The planner stopped waiting for a fresh report when the host fell silent. The next one to arrive then counted, though it was older than the question.

**Fix.** After a silence or a new call, a host is neither drained nor granted a reboot until it has answered an order.

**Test.** `Fate.AReportThatWasHeldUpShowsNoHostToBeDrained`.
