# A drain succeeded over a domain that never ran after QEMU's own postcopy

**Fixed.** Cost: after QEMU's own postcopy a drain waits for the destination's next report, and the source asks the destination before it says `completed`.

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

**The source's own word.** Of a move that somebody else began, `pageferry status` still said `completed`. The source's agent now keeps such a postcopy open, and asks the destination's agent every 200 ms. That says "not yet" while its libvirtd is silent or has the incoming job, and "gone" if that libvirtd has restarted during the move and lacks the domain. The outcome is `unknown` after "gone", or 30 s after the source's libvirt has finished without the destination's.
The question is a dry run's hello, so an agent of b1b81e6d answers it without objecting.

Nothing at the source alone tells the two endings apart. Each was recorded twice with and twice without `--p2p`, on libvirt 9.0:

| at the source | sound | lost |
| --- | --- | --- |
| Commands on QEMU's monitor after `completed` | one `query-migrate` | the same |
| The lifecycle event | Stopped Migrated | the same |
| `memory_remaining` in the event `job-completed` | 0 | 0. The guess was that it would be out of date |
| `time_elapsed_net` in that event | there | missing. But it is a difference of two hosts' clocks, so it was not trusted |

A missing domain alone is no objection, since a sound one may have been shut down or moved on before the question.

**Silence** at first counted as no objection. That has [its own page](silence-passed-for-a-completed-postcopy.md).

**Tests.** `test_the_destinations_libvirtd_stalls_as_postcopy_begins`, the suite `CompletedByQemu`, `Attempts.OfQemusPostcopyEndByTheDestinationsAnswer`, and `DomainFate.QemusPostcopyIsUnknownIfItsOrderHasFailed`.
