# One wrong clock hid a lost VM from a drain or a rollout

**Fixed.** That holds for a host that the planner had heard when the drain or the rollout began. Cost: one more time for each host in the intent.

Found by reading, and shown in a cell on virtual time.

**How it showed.** A move by hand began and was lost between two planners. The second one's clock was ten minutes behind, or the source's was stepped ten minutes ahead. The drain succeeded, and the rollout went on.

**Cause.** Such a move has no claim, so its date says whether it counts. The planner took its age from the host's clock, and compared that with a time that the first planner had stored.

**Fix.** The intent also has that time by the host's own clock. A move counts if either way of dating it says so. The old way is still needed for a host whose clock was set back before the move. Moves that a planner had heard of before are known by their ids, as they were.

**Test.** `Fate.NoSingleWrongClockHidesALoss`.
