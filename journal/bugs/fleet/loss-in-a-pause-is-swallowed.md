# A VM that was lost while the rollout was paused was not told of

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** The status said `1 failed`, and that an operator had paused it.

**Cause.** Pausing a paused rollout did nothing.

**Fix.** A loss replaces the reason for the pause.

**Tests.** `Rollout.TellsOfAVmThatIsLostWhileItIsPaused`.
