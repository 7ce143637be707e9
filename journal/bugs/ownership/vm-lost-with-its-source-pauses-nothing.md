# A VM that was lost with its source did not pause the rollout

**Fixed.** Cost: the intent keeps digests of the latest 256 losses.

Found by the audit.

**How it showed.** The source died in postcopy, and the VM was abandoned at its destination. The rollout ran on.

**Cause.** Only sources' endings were heard.

**Fix.** A destination's `lost` is judged too, and retold to a new planner. It counts once if both ends tell of it.

**Tests.** `test_a_vm_that_is_lost_with_its_source_pauses_the_rollout`,
`Rollout.PausesItselfOnceForAVmThatWasLostWithItsSource`.

**Failed attempt.** A move counted as two failures if its source called it unknown and its destination then lost it. Found by
an independent tester of the fleet's fixes. Unknown endings are now remembered too. Test: `test_a_lost_move_of_which_both_hosts_tell_is_counted_once`.
