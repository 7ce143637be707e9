# A move was not counted if it ended while its rollout was aborted

**Fixed.** Cost: the intent has 4 bytes for each move of a rollout, up to 128 for a host.

Found by ourselves: our documents admitted it, and the chaos excused it. The audit listed it.

**How it showed.** Such a move was in no count, even if it lost its VM. Nor was one that ended between two planners, after its host had been put back.

**Cause.** An aborted rollout judged nothing. And only a host's mark said which of its moves had been counted, so without one a retold ending was passed over.

**Fix.** The intent notes the counted moves for each host, whatever its mark, and a rollout judges until its last host is patched. A loss during an abort [is shown before it goes on](resume-swallowed-a-loss.md). The chaos's excuse has gone.

**Tests.** `Rollout.CountsAMoveThatEndsWhileItIsAbortedOrAfterItsHostWasPutBack`, and `the_rollout_counts_each_move_once` in the chaos.

**Failed attempt.** An agent of 95c73a8 does not say what time it is, so all its old moves seemed new to the next planner, and paused the rollout. Found by an independent tester of the operator's side. They are now dated by the planner's clock. Test: `Rollout.JudgesNoOldMoveThatAnOlderAgentRetells`.
Clocks alone also told any agent's earlier moves from the rollout's own, so a planner whose clock was ahead counted them. Found by an independent tester of the fleet's fixes. A rollout now begins by listing the moves of the last day. At first that list was not asked about a loss that a destination retold, which an independent tester of the operator's side found. Test: `Rollout.JudgesNoMoveFromBeforeItThoughTheNextPlannersClockIsAhead`.
