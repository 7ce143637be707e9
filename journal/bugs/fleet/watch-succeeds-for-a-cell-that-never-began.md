# A watch exited with 0 though one cell had never begun the rollout

**Fixed.** Cost: who runs rollouts of different names on purpose has to watch each with `--cell`.

Found by an independent tester. `rollout start` had not reached one cell, and the watch said "Rollout june and may is done: 6 of 6 hosts patched".

**Cause.** Without a name, the watch followed whichever rollout each cell had.

**Fix.** It exits with 14 unless all cells have the same.

**Test.** `test_a_watch_does_not_succeed_for_a_cell_that_never_began_the_rollout`.
