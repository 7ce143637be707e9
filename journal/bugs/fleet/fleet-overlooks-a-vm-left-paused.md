# A fleet overlooked a VM that a move had left paused

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** `drain --dry-run` exited with 0 over a VM that was `STILL PAUSED`, which the drain itself could never move. And a rollout counted such a move as an ordinary failure.

**Cause.** Reports gave an obstacle only for libvirt's domains, and a rollout looked only for a VM that had arrived stopped.

**Fix.** The report names that obstacle, and the rollout pauses.

**Tests.** `test_a_dry_run_of_a_drain_tells_of_a_vm_that_is_still_paused`, `Rollout.PausesForAVmThatAFailedMoveHasLeftPaused`.

The tester also saw a rollout [run on over a VM that was kept](rollout-runs-on-over-a-kept-vm.md) for a `retry`.
