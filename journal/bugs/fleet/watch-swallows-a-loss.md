# A rollout's watch used up the warning of a lost VM, and never printed it

**Fixed.** Cost: a pause's reason is printed twice, on stderr as it comes and in the last report.

Found by an independent tester, in two ways. A watch that wrote to a file gave up over another cell. And a watch that began between two cells' starts exited with 0, while the later cell was paused over a `LOST` VM.
In both, `rollout resume` then went on without a word.

**Cause.** A planner counts a reason as shown once it has sent it. Off a terminal the watch printed only headlines until its end, and it dropped the answers of a cell whose first rollout was over.

**Fix.** Each reason is printed as it arrives, before anything can end the watch. [The exit code](watch-succeeds-for-a-cell-that-never-began.md) is mended apart.

**Test.** `test_a_watch_prints_a_cells_loss_while_the_other_cell_goes_on`.
