# A drain succeeded over a domain that never ran after QEMU's own postcopy

**Fixed.** That goes for drains, rollouts and the agent's own orders. `pageferry status` at the source still says `completed` of such a move that somebody else began. Cost: after QEMU's own postcopy a drain waits for the destination's next report.

**How it showed.** The destination's libvirtd stalls as postcopy begins, and is then restarted. Its successor ends the QEMU, which has all memory and has never run. The source's libvirtd ends its copy too. The source's agent said `completed`, and the drain exited with 0.

**Cause.** We took the end of a postcopy for the destination's word. It is only QEMU's word that all pages have arrived. libvirt's event at the source is "Stopped Migrated" all the same.

**Fix.** The source notes that QEMU's postcopy was used. If its own order then fails, the outcome is `unknown`. A planner that saw a QEMU wait for the domain settles the claim as it does an unknown ending: by that QEMU, once libvirtd has it with the migration over, or once it runs the guest. Otherwise the domain "may have been lost", until either is seen.

| option | verdict |
| --- | --- |
| Ask the destination after every migration by QEMU | After precopy the source's event is proof already. A domain that is shut down before its new agent has looked would count as lost |
| Call each postcopy by hand `unknown` at the source | Every sound move by Nova that QEMU carries would be `unknown` |
| Wait only for libvirtd's word | A host whose agent may not ask libvirtd would lose every such domain |
| Wait without a limit while that QEMU is there | A drain would hang without a reason. After 8 s it names the domain, and takes that back if it arrives |

**A hole in the first fix.** The new test still saw "drained" in 1 of 100 crowded runs, whose logs were not kept. An agent lists an exiting QEMU as running when neither that nor libvirtd answers, and the planner took that for a domain that had stayed. A unit test showed this path, and it is closed. A postcopy so short that the agent hears only of its end now counts too.

**What stays.** The source is believed if no planner saw the waiting QEMU, if its agent was down throughout the move, or if that agent is b1b81e6d's.

**Tests.** `test_the_destinations_libvirtd_stalls_as_postcopy_begins`, the suite `CompletedByQemu`, and `DomainFate.QemusPostcopyIsUnknownIfItsOrderHasFailed`.
