# A task that Nova never ended stopped a rollout in silence

**Fixed.** An independent test found it on a real Nova, after a restart of nova-conductor, the death of the destination's nova-compute, and an expired token. The instance stayed `MIGRATING`, and nothing was named.

The planner waited for each task without a limit, and counted the wait as progress. It now notes since when each instance has held its host while libvirt was not copying it.
After a minute, or twice the longest reboot, the host is named, counts in `pageferry_planner_stuck_vms`, and moves its next instance. Once it has nothing else to move, it gives its turn back.
If the domain has been on another host for two minutes, the rollout pauses. Any other wait for Nova is named after the same time.

A task that is only slow, such as a large snapshot, also costs its host the turn, and the host gets another afterwards.
`UnderNova.AMoveThatNovaNeverBeginsIsNamedAndLetsTheNextGo` and `UnderNova.ARolloutPausesForATaskThatOutlastsItsMove` show it.
