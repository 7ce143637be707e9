# `explain` left a stall unexplained if it struck a lane that was just connecting

**Fixed.** Cost: one more event for each lane.

Found by an independent tester of the fixes, in 1 of 7 runs of `test_a_stopped_agent_at_the_source` with the default `link.silence` on crowded cores: `55% without a connection, 44% unexplained`.

**Cause**, by reading, since that run left no trace. The source was stopped after a lane had sent its first hello, and before it had recorded any event. The request lay unread on that lane, and a thread without events has no time to claim.

**Fix.** A lane counts as down from its start, and not only once it has been up.

**Failed attempt.** At first that time outranked all other causes, as a cut does. A held lock keeps a lane from connecting, so under AddressSanitizer `test_a_held_lock` was then told "without a connection". It now comes last.

**Test.** `FaultParts.ALaneThatJoinsLateAccountsForWhatLayUnreadAndHidesNoLock`, and [test_planted_delays_by_default.py](../../../tests/reporting/test_planted_delays_by_default.py), which meets that moment only by chance.
