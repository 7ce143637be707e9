# A rollout ran on over a VM that was only kept

**Fixed.** Cost: none. The planner goes by the words of `waiting_for`, so older agents are covered too.

Found by an independent tester of the operator's side.

**How it showed.** A source's VMM died in the pause, and the attempt failed. The VM ran nowhere and waited for a `retry`, while the rollout moved more VMs.

**Cause.** A rollout judged only endings, and such a move has none.

**Fix.** A move off a host that is out pauses the rollout once when it begins to wait for `retry or abandon`.

**Tests.** `Rollout.PausesOnceForAVmThatIsKeptForARetry`, and `test_a_rollout_pauses_for_a_vm_that_is_kept_for_a_retry` in [test_outdated_fates.py](../../../tests/reporting/test_outdated_fates.py).
