# A rollout counted a move as failed, or not at all, though its VM had arrived

**Fixed.** Cost: none.

Found by the fleet's chaos, with the seed 423363679, once it no longer excused [the moves around an abort](../fleet/moves-of-an-aborted-rollout-were-not-counted.md).

**How it showed.** A source with a full disk was killed just after a move had completed, and before it had reported that. The next agent called the move `unknown`. The rollout ended with 27 moves and 1 failed, of 28 that had completed.

**Cause.** Only the source's first word on an ending was counted.

**Fix.** A claim notes its move's id. If it ends with the VM at the destination and no such word from the source, the move counts as completed, once. An `unknown` ending still pauses the rollout, since nobody has judged that move's faults.

**Test.** `Rollout.CountsAMoveOnceThatArrivedThoughItsSourceHasLostTheEnding`, `.CountsAMoveThatArrivedWhileItsSourceIsAwayAndJudgesItOnceThatIsBack`.

**Failed attempt.** At first it was counted only if the source was reporting as the claim ended, and [any VM of that name](../fleet/fresh-vm-passes-for-a-lost-one.md) would do. An independent tester of the operator's side found both.
