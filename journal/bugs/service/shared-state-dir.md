# Two agents could share a `state_dir`

**Fixed.** Cost: the file `agent.lock`.

Found by the audit. They overwrote each other's records.

**Cause.** There was no lock.

**Fix.** The second refuses to start. A disk on which the lock cannot be made stops no agent.

**Test.** `test_a_second_agent_on_one_state_dir_is_refused`.
