# A shutdown goes ahead in postcopy once ten agents have failed to start

**Fixed.** Cost: a host whose agent cannot start, and on which a VMM holds a ledger, takes the unit's 25 minutes to shut down. A VMM keeps its last ledger, so that holds for an idle host too, if any of its VMs arrived by a move.

Found by an independent tester of the security fixes.

The source's agent was dead as its host shut down in postcopy, and its key was away for 14 s. After 10 s `end-migrations` exited with 0, without a word of its own, though a VMM held a ledger. The host would go down, and the VM be lost. With the key away for 4 s the move completed. [A user that cannot be looked up](agent-stopped-for-good.md) should do the same.

**Cause.** `see_to_an_agent` fails after ten starts, and the loop takes that as it takes "no VMM holds a ledger". The unit's 25 minutes would be bound enough.

**Fix.** It starts agents for as long as a VMM holds a ledger.

**Test.** `test_a_shutdown_waits_for_postcopy_though_no_agent_can_start_for_a_while` in [test_shutdown_and_reload.py](../../../tests/service/test_shutdown_and_reload.py).
