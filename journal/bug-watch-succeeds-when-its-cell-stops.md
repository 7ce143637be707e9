# A watched rollout exited with 0 when its cell stopped

**Fixed.** Cost: none.

Found by the audit.

**How it showed.** etcd was emptied or restored during a watch. It printed `There has been no rollout`, or last month's, and
exited with 0.

**Cause.** The planner answered from an intent that it did not trust, and the command heeded neither the doubt nor the
rollout's name.

**Fix.** A watch waits while its cell has stopped, and exits with 3 after `--patience`, or with 14 if the rollout is another.
Such a planner says nothing of a single host.

**Tests.** `test_a_watched_rollout_does_not_succeed_when_its_cell_stops`.
