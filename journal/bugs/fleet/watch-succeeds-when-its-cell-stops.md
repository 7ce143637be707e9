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

**Failed attempt.** The first fix heeded every doubt, so a watch exited with 3 while the witnesses of a small cell merely
rebooted for longer than `--patience`. And it missed a watched drain, which waited for ever in a cell that had lost changes.
Both were found by an independent tester of the fleet's fixes. The status now says when only granted reboots are missed
(`awaits_reboots`), and a host's status has its cell's `doubt`. Tests:
`test_a_watched_rollout_outlasts_the_reboot_of_its_witnesses`, `test_a_watched_drain_ends_when_its_cell_has_lost_changes`.
