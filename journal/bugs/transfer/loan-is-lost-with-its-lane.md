# A loan is forgotten when the urgent channel falls silent

**Open.** No fix has been tried.

Found by an independent test.

**How it shows.** With `--lend-pages` and `link.bulk_lanes = 1`, the urgent channel goes silent in postcopy. A vCPU then waits until the cut ends or bulk happens to bring its page, although the bulk lane is up and should serve it. No byte is wrong. It never showed with two or eight bulk lanes, or without lending.

**Cause, by reading.** `FaultScheduler::take_borrowed` records a loan only if it could not take all of its blocks. So nothing sends a whole loan again once its lane is lost. The destination asks once on each connection, and only a second request makes the source keep the loan.

**A fix to try.** Have the destination repeat its open requests for loans whenever a lane goes down.

**Test.** [test_lost_loans.py](../../../tests/transfer/test_lost_loans.py) is expected to fail. The loss needs a race that most cuts win, so it tries up to twenty.
