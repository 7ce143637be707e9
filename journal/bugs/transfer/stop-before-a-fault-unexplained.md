# `explain` could not tell why a fault had waited for a source that was stopped before it

**Fixed.** Cost: none.

Found by CI on a crowded machine, and then in 1 of 128 moves. A fault waited 2 s for a stopped agent, and 96% of that was "unexplained".

**Cause.** An agent read its events from a little over one heartbeat before the fault, in which each lane that is up has one. But a stopped agent has none. If it had been stopped for longer than that, and its lanes had not been given up yet, nothing said what they were doing.

**Fix.** That stretch now ends at the last event before the fault, however long ago that was.

**Test.** `test_a_source_that_was_stopped_well_before_the_fault`.
