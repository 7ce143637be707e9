# `uncordon --forget` succeeded under a planner that cannot forget

**Fixed.** Cost: one more field in the answer.

Found by an independent tester of the operator's side.

**How it showed.** Under a planner of 95c73a8 it said that the host was forgotten, and the rollout still waited for it.

**Cause.** That planner ignores the option, and the command did not ask.

**Fix.** The answer confirms it, and without that the command exits with 5.

**Tests.** `Rollout.ForgetsOnlyAHostThatItKnowsAndMayBeToldSoTwice` has the planner's side. The command's needs a planner of that version, and was tried by hand.
