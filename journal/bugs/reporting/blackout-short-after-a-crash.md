# A blackout was too short, or passes too few, after crashes near the pause

**Fixed.** Cost: a host that lacks an edge of the blackout now gives no figure, as always with a peer of an older version. One more mark in the ledger, which needs no new version. A source sends its notes with two more `Status` frames on each lane, during the pause.

Found by the check of the promises, on every run. Only figures were wrong.

**How it showed.**
- A source whose agent and VMM died in the pause gave 72 ms of 1311 ms.
- A destination gave 8 ms of 728 ms, and another 484 ms of 1399 ms.
- Both hosts' `explain` gave 1559 ms of 2858 ms, after a restart on an old disk.
- A source showed 2 passes and then 0, after restarts on an empty and an old disk.

**Causes.**
- A host that lacked an edge of the blackout gave its own part, and did not say so.
- The source told when the VM had stopped only every 20 ms, and a destination can complete sooner. That needs no crash: after a save of 700 ms, one gave 5 ms.
- `explain` made up for lost steps only at a destination whose debrief had failed.
- A destination whose attempt had failed gave that attempt's part, while the VM stood on.
- A source that learnt of the arrival by asking took the passes from its old record, and called them known.

**Fix.** The first `Status` of each stage from the pause on says when the VM stopped, and both ledgers keep when it ran again. Without both edges, `status` sets `blackout_is_unknown`. Whenever steps may be missing, `explain` takes the length from `status`, or gives none. The destination's last word has the count of passes.

A tester also found that a progress which was [not known](progress-falls-on-a-retry.md) became 0% at the next restart. The note beside the sockets now keeps that it is not known.

**Wrong guess.** We had taken all of it for the work of crashes. Marking the figure as unknown alone would have left most quick moves with none at their destination.

**Tests.** [test_forgotten_figures.py](../../../tests/reporting/test_forgotten_figures.py), `Notes.TheFirstStatusOfAPauseSaysWhenTheVmStoppedAndNoOlderOneUndoesThat`, `Explain.GivesNoLengthForABlackoutOfWhichItHasNeitherAllStepsNorBothEdges`.
