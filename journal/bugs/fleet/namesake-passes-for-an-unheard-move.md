# A namesake's move passes for one whose id no planner has heard

**Open.** A drain can exit with 0 over a lost VM.

Found by an independent tester.

**How it showed.** A drain's move was lost while no planner was up, and both hosts came back with empty disks. Cut off from the planners, the source booted the VM afresh, moved it by hand to the same host, and lost its disk again. `drain` exited with 0.

**Cause.** A claim learns its move's id from reports. Without one, it takes any arrival of that name from that source.

**Fix.** None has been tried. Ignoring the destination's word would call every VM lost whose source dies unheard after a sound move. The planner should choose the id and store it with the claim, which needs a new field in its orders, and a sign that the agent heeds it.

**Tests.** `Fate.NoNamesakesMovePassesForOneThatNoReportHasHad` expects the failure.
