# A grant that was on its way to a host outlived that host's turn

**Fixed.** Cost: none.

Found by ourselves, in a review of [the fix that began to offer grants](../fleet/refused-reboot-counts-as-granted.md), and at the same time by an independent tester of the operator's side.

**How it showed.** In two ways. A reboot agent gave up waiting for its answer, and `steady-state` was confirmed. The grant then reached the host's disk. The host stayed `rebooting`, started no VM, and kept every other from its turn.
Or the host fell silent before it had heard of the grant, was called dead, and came back in the same boot. The rollout never gave it another turn.

**Cause.** `steady-state` took back only a grant that the host had reported. And an offer stood for as long as its planner did, though the turn had gone.

**Fix.** Either makes the offer void. It is then dropped as a grant is that was given back, so no disk can bring it back.

**Tests.** `Rollout.ALockThatGoesBackWhileItsGrantIsOnItsWayStaysBack`, `.AHostThatWasCalledDeadBeforeItHeardOfItsGrantGetsAnotherTurn`.
