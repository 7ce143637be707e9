# A rollout succeeded, and a drain said nothing, though a VM had gone with its source

**Fixed.** Cost: a rollout pauses once before its end if a silent host had a move under way, even one that has done no harm. The intent has a new field.

Found by an independent tester of the operator's side.

**How it showed.** A source lost power in the pause. The operator cordoned it, as the runbook says, and the rollout ended with no failure. After a plain drain, `uncordon --dead` named no VM either.

**Cause.** A silent source's claim was judged only when the host was called dead, and then only for a rollout. Calling it dead also ends its drain, and with that the list of losses.

**Fix.** A rollout that is about to end pauses for each such claim. The answer to `--dead` or `--forget` names those VMs.

At first that answer was not kept, so if it was lost and the command tried again, nothing named them. To keep them in the host's mark would leave it cordoned, which the order is meant to end. So the intent keeps them under the order's number, for the latest 256 such answers, and any planner repeats them.

The tester then found that both passed over a VM that had arrived stopped, which is mended too.

**Tests.** `Rollout.TellsOfAVmThatHasArrivedStoppedFromASourceThatHasDied`, `Rollout.DoesNotEndOverAVmThatHasGoneWithASourceThatIsCordoned`, `Fate.WhoeverCallsASourceDeadHearsOfWhatWasOnItsWay`, `Drain.TheNextPlannerRepeatsTheLossesThatAnAnswerHasTold`, and `test_whoever_calls_a_source_dead_hears_of_its_vm` in [test_outdated_fates.py](../../../tests/reporting/test_outdated_fates.py).
