# An old move on a restored disk was called a loss of a later drain

**Fixed.** Cost: none.

Found by an independent tester of the operator's side. It showed once in three random runs, whose record we no longer had. We reduced it by reading.

**How it showed.** A source came back with a backup in which an earlier move of the same VM to the same host was still open. The drain said that the VM may have been lost, though it had arrived.

**Cause.** The agent tells of such a record as `unknown`. The planner matched it to the present move's claim by the names of the VM and its hosts.

**Fix.** An `unknown` ending of another VMM, or of another id, is not the claim's. It counts only if it began during the drain or the rollout.

**What stays, by reading.** While a VMM on that host is not attached, the agent tells of such a record as under way, since that VMM may have its ledger. A drain then answers for it like any other move whose ending nobody knows.

**Test.** `Fate.AMoveThatIsStillOpenOnARestoredDiskIsNoLossOfALaterDrain`.
