# A silent destination passed for one that had the domain

**Fixed.**

Found by a review. After [QEMU's own postcopy](qemus-postcopy-completes-without-a-guest.md) the source asks the destination's agent whether the domain is there. If that agent was down or slow, the source said `completed` of a domain that the destination's libvirtd had lost.

**Cause.** "Could not tell" became "no objection" in four places: no answer within 3 s, a rejection with an unknown reason, a look at the destination that failed, and a domain that goes by its UUID, for which nobody looked.

**Fix.** The answer has three values. The last three cases now say "not yet", or look. Silence keeps the move open, and ends it as `unknown` 30 s after the source's libvirt has finished, if the destination is known to have an agent. That is known once an agent there has taken a key, or has answered one call at the start of the move. It is kept in the move's record, so it outlives a restart, and it needs nothing of the adapter.

| for a destination where no agent was heard | verdict |
| --- | --- |
| Always `unknown` | Every sound postcopy to a host without pageferry would be a possible loss to a drain |
| Tell a refused connection from a timeout | An agent that has died refuses too, and a plain host may drop packets |
| libvirt's word, as without pageferry | Our first choice. It left the false `completed` |
| The figure `time_elapsed_net` in libvirt's event `job-completed` | Chosen, also for a move with no address, as by a Unix socket |

The source's libvirtd works that figure out from what the destination's returns once it has finished the move. We had [seen it missing after a loss](qemus-postcopy-completes-without-a-guest.md), and distrusted it because it is a difference of two clocks. But a clock can only take it away. So with it the move is `completed`, and without it `unknown`. On libvirt 9.0 and 11.3, with and without `--p2p`, it was there after each sound move and missing after each loss.

**The same mistake elsewhere.** If libvirt's folder could not be read, the agent listed no domains, and dropped what their QEMUs told. It now goes by the last list. The search for other writers of guest memory said "none" when it could not list `/proc`, open a process's maps or start a thread. The move now compares instead. A process that is hidden, as all are under AppArmor, or stuck is still left to the audit: otherwise any tenant could take the dirty log from all others.

**Cost.** One more call for a move by QEMU without a key. A sound postcopy to a host whose agent does not answer is `unknown` if that host's clock is behind the source's, or if the source's agent misses libvirt's event. We did not stage the clock.

**Tests.** `tests/fleet/test_drain_after_qemus_postcopy.py`, `Domains.AreRecalledWhileTheirFolderCannotBeRead` and `OtherWriters.AreUnknownIfNoFileCanBeOpened`.
