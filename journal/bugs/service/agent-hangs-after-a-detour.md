# An agent would not stop after a `retry --to` had completed

**Fixed.** Cost: none.

We saw it once, on a crowded machine: `test_the_agent_may_die_at_any_step_of_changing_the_route` passed, and the source's agent then ignored SIGTERM for two minutes. No stack was taken, so the cause is from reading, and from the trial below.

**Cause.** A thread tells former destinations to discard their copies, and then waited without a deadline for the bell that stops it. If the move ended just as the last of them answered, the call had already heard that bell. The move's own thread then waited for it for ever, and never said its farewells.

**Fix.** The thread ends once all have been told.

**Test.** None shows it each time, since the two have to meet within microseconds. With a wait for that bell planted in the call, the test above hung without the fix and passed with it.
