# A paused rollout granted a reboot to any host that was drained

**Fixed.** Cost: a drained host gets no grant while a rollout is paused. It is empty, so an operator can still reboot it by hand.

Found by an independent tester of the operator's side.

**How it showed.** A rollout was paused for a bad patch. A host was drained for a repair, got 200, and rebooted into that
patch.

**Cause.** A grant asked only whether the host was to be emptied, which any drain satisfies.

**Fix.** No new grant while the rollout is paused, nor after an abort for a host that is unpatched.
`test_a_move_that_only_an_old_disk_tells_of_does_not_block_a_reboot` relied on such a grant, and now resumes the rollout
first.

**Tests.** `test_a_cordon_a_pause_and_an_abort_each_stop_what_they_are_to`,
`Rollout.GrantsNothingNewOnceItIsStoppedEvenToAHostThatIsDrained`.

**Failed attempt.** A drain cordons its host, so the rollout could end without it. `pause` and `abort` then did nothing and
exited with 0, and the host got 200. Found by an independent tester of the fleet's fixes. Both now also stop a rollout that has ended with hosts
unpatched, which then has to be resumed or aborted before another starts. Test: `Rollout.CanBeStoppedForADrainedHostThatItHasEndedWithout`.
