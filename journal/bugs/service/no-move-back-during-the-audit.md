# A VM could not come back while its old host audited it

**Fixed.** No cost. The audit still has to end within `launcher.timeout`.

Found by an independent test. The destination said `completed`, and the VM was sent back at once. Its old VMM still lived, so a launcher that starts a unit started nothing, and the move failed after `launcher.timeout`.

**Cause.** The agent repeats a launch once the VM's last VMM has exited, but counted only a VMM that had been told that its VM had gone. One under audit still counts as leaving.

**Fix.** A leaving VMM counts too.

**Test.** `test_a_launch_is_repeated_if_the_vms_last_move_from_there_had_yet_to_end` in [test_launched.py](../../../tests/handover/test_launched.py).
