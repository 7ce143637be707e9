# `max-rate 0Mbit` lifted the cap

**Fixed.** Cost: a script that said `0Gbit` for no cap has to say `none`.

Found by an independent tester of the operator's tools. Whoever wanted to stop a move's traffic got an uncapped move, and exit code 0, though `0.5Mbit` was refused.

**Cause.** To the agent zero means no cap, and the command passed it on.

**Fix.** The command refuses it, also for `migrate --max-rate`.

**Test.** `test_a_cap_on_a_migration_outlives_the_agent_and_can_be_lifted` in [test_max_rate.py](../../../tests/transfer/test_max_rate.py).
