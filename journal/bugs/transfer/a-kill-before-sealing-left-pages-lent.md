# With lending, a kill between settling and sealing left a move that never ended

**Fixed.** Cost: none.

Found by the audit. After the restart the status said `0 bytes missing, waiting for the VMM to take back lent pages`, for ever.

**Cause.** `Lending` read the seals as it was made, and the new agent added the missing ones only after that. No later frame sealed those pages, so they were never recalled.
The simulator does not kill within a call of the core.

**Fix.** The seals are recovered first.

**Test.** `test_a_kill_between_settling_and_sealing_costs_only_time` in [test_failed_placing.py](../../../tests/transfer/test_failed_placing.py), in which gdb kills the agent at that point.
