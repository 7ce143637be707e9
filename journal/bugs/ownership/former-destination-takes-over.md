# A truthful `take-over` at a former destination runs a VM twice

**Fixed.** Cost: one more mark in the ledger. `retry --to` is refused while the first host may hold a copy and does not answer, until an operator has powered it off and said `take-back`.

Found by an independent tester of [`retry --to`](kept-vm-has-one-destination.md), which brought it. A destination has loaded the VM and has all its memory when it is cut off. The source's VMM dies, and `retry --to` moves the VM to a third host. The source is then powered off, before it could reach the first. A `take-over --source-is-powered-off` there was accepted, and the VM ran on both.

The operator's word is true, so this is no exception to [promise 6](../../../docs/promises.md#the-seven). Only step 2 of [the runbook](../../../docs/recovery.md#taking-over), the look for writes and traffic since the pause, stood in the way.

**Cause.** Only the source knows of the new route. It tells the first host at the handover, and again after a loss of power, but neither helps while that is out of reach.

**Fix.** A source leaves an attempt on the destination's refusal, on an operator's word that this is off, or because its own VMM died before it had resumed a VM that was to stay. Only the last can leave a copy behind with nobody's word false. The ledger now notes that, and the VM goes to no other host until the first has answered that it has no copy, or `take-back` has been told that it is off.
That also mends a second find of an independent tester: after a `retry --to` with the first host's name and a wrong port, the source never reached that host again.
And one of the check of the promises: an `abandon` at the source said `lost`, which a `take-over` of that copy turned into `completed`. With the mark it says `unknown`. At first that held only between attempts: an independent tester had a `retry` join that copy again, which completed unheard and was called `lost` (`test_nor_once_a_retry_has_joined_that_copy_again`).

**A bug in the fix,** which we staged after a lead from the check of the promises. The mark outlasted a change of host. So the next host was asked for a copy that it had never had, and while it could not rule that out, the only copy could go nowhere else. The mark now goes with the route (`test_the_next_host_is_not_asked_for_the_copy_that_the_first_has_ruled_out`).

**Failed attempt.** The mark was a flag at first. An independent tester had a second attempt fail at the first host while the first VMM was stalled, and that ending passed for the answer. The mark now names the attempt. And `take-back` was accepted while that host answered, since no lane calls between attempts.

**Not chosen.** Having the new destination tell the former ones. A host that hears from nobody sees just what it would if the source had lost power at the cut, when a `take-over` is right. So only the source can refuse.

**Not this bug.** If the source has run the VM again, a truthful `take-over` still runs a stale copy, and step 2 of the runbook is all that stands in the way.

**Tests.** `test_a_former_destination_takes_over_no_vm_that_runs_on_another` and the next, in [test_unseen_runs.py](../../../tests/boot_guard/test_unseen_runs.py). As an expected failure, the first asked both that the VM go elsewhere and that the host which had heard nothing refuse, which no cure can give. Two tests of `retry --to` now say `take-back` first. The model and the simulator do not have the new refusal, which is the agent's.
