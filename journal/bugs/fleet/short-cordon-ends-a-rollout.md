# A short cordon or drain ended a rollout for good

**Fixed.** Cost: a watched rollout that is done exits with 14, and no longer with 0, while a host that it left out is in service.

Found by `chaos fleet --audit` (seed 104342723, and 5 of 33 fresh ones). The audit found the cause.

**How it showed.** The last host of a rollout was cordoned for six seconds. The rollout was `done`, named nobody,
and could not be started again. If the host was drained instead, it did reboot, and stayed unpatched for good.

**Cause.** A rollout ends without its cordoned hosts, as documented, and nothing took that back.

**Fix.** `rollout start` with the same name goes back for them. The status names them, and their moves and reboots
still count. The chaos's operator now repeats `rollout start` after an `uncordon`, and its checks are unchanged.

**Tests.** `Rollout.GoesBackForAHostThatWasCordonedWhenItEnded`, `.CountsTheMovesAndTheRebootOfAHostWhoseDrainEndedIt`,
`test_a_host_that_was_cordoned_for_a_moment_can_still_be_patched`.

**Not chosen.** `uncordon` could start the rollout again by itself. But a host that returns from repair weeks later
would then be drained, and the next rollout refused, by a command that says nothing of either.
