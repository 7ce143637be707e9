# Why the guest saw a fault of 121 ms, and the agent one of 42

In a run of `crowd`, the guest timed a fault of 121 ms, and the slowest that `explain` knew of took 42. The agent times a fault from reading the trap to placing the page.
The guest also has the time before that, in which the trap lies unread, and the time after it, until its thread runs.

**Method.** [A patch](what-the-guest-sees-beyond-the-agent.patch) has each vCPU thread read its `schedstat` around every network fault, which gives its wait for a core.
In every other run, it also puts off the end of trapping by 400 ms. Four runs in turn, with TLS, on 22 cores of a machine whose other 10 were busy. None was void.

| ms | as built | | end put off | |
| --- | --- | --- | --- | --- |
| faults | 9,975 | 10,028 | 9,919 | 9,881 |
| the guest's p99 | 54.3 | 43.6 | 56.1 | 48.6 |
| the same, less each fault's wait for a core | 34.6 | 35.4 | 33.5 | 34.3 |
| the guest's slowest | 115 | 135 | 105 | 122 |
| the same, less each fault's wait for a core | 68 | 88 | 36.1 | 36.5 |
| the agent's slowest | 35.3 | 37.2 | 34.4 | 36.3 |
| faults of over 40 | 144 | 115 | 157 | 120 |
| of those, begun before the 800th ms of postcopy | 0 | 0 | 0 | 0 |
| the last fault began at | 825 | 856 | 866 | 852 |

**The rest is a wait for a core, at the very end of postcopy.** Until then nearly all vCPUs sleep in faults, and one that is woken waits for a core for at most 4 ms, or 23 just before the end.
Then the last pages arrive. 300 threads have each fallen 0.85 s behind with their queries, and all run flat out on some 18 cores. Whoever meets one of the last missing pages is woken
behind them, and waits for up to 103 ms. With the end put off, that accounts for all of the gap: 36.1 and 36.5 ms are left, where the agent has 34.4 and 36.3.

As built, up to 50 ms more are spent asleep. We infer that this is the lock of the VMM's address space: ending the trapping takes it for writing, behind a reader that has no core, and
a woken thread needs it to fault again. Putting the end off only turns that sleep into a wait for a core. The guest seemed to gain nothing, but [on quiet cores it does](../decisions/late-release.md).

**These faults decide crowd's p99 in the lab**, since they are 1.1 to 1.6% of all. In a fifth run, `explain` gave a p99 of 35.7 ms and a floor of 32.7.
A host that gives each vCPU a core should not have them, which we have not measured. No mover can help it, short of raising the priority of the VMM's threads.

**Wrong guesses.** We first suspected traps that lie unread, and then the end of trapping, since the slowest faults all ended within 25 ms of each other.
