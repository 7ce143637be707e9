# Another VM's faults froze a paused VM for 5 s, and failed its move

**Fixed.** Cost: for the length of that pause, a storm of other VMs' faults gets as little as half of the link, and the host's cap does not hold the paused VM back while they wait.

Found by the simulator, which excused it beside 1 GiB pages. The audit showed it on 2 MiB pages: a move without postcopy, with 300 ms of downtime allowed, stood still for 5.3 s and failed.

**Cause.** The last memory goes as bulk, and bulk waited for as long as any VM had an urgent frame.

**Fix.** That bulk takes turns with urgent frames, by the same fair order, so a VM that seldom faults still goes first. It keeps to the bound on bulk, to the window and to the move's own cap.
While other hosts' faults have the destination's link, it keeps a quarter of its grant.

**Tests.** `test_the_pause_of_a_managed_vm_does_not_wait_for_anothers_postcopy`, `LinkSchedulerTest.APausedVmsBulkTakesTurnsWithAStormWhateverTheHostsCap`, `FlowTest.APausedVmIsNotStarvedByTheFaultsOfOtherHosts`.
The simulator no longer excuses such a failure.

The audit's patch sent it as urgent, which would have put it outside the bound.

**What the first cure missed.** An independent tester of the fixes found `managers` seed 26324, one in 27,000, in which the paused VM still got no turn. Frames of a 1 GiB page may join a longer queue than others, and so always
went first. They no longer may while a paused VM waits: `APausedVmsBulkTakesTurnsWithAFaultOnAGiganticPage`. That cure had also made the simulator's "fault service" allow for such bulk. The tester showed that this was not needed, and it is gone.
