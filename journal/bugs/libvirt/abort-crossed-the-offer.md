# An abort that crossed the offer of a paused domain lost it

**Fixed.** Cost: a flag in the C API. Between the save and the offer, `domjobabort` waits for the source's agent, also while that is down. An older agent passes over the flag, and the abort then waits for the offer and is refused.

Found by an independent tester of the connectors. [Telling libvirt of the save](saved-domain-lost-with-its-qemu.md) had caused it.

**How it showed.** In `virsh migrate --suspend`, the source's QEMU stalled for 2 s after the save, and `domjobabort` came meanwhile. Both commands exited with 0, and neither host had a QEMU.

**Cause.** libvirt was already waiting at the destination, heard of the offer there, and went on to end the source. The proxy read the abort before the offer, and so had the destination's copy discarded.

**Fix.** From the save on, the agent decides. `PAGEFERRY_WANT_VM_UNLESS_WHOLE` cancels only if the whole VM has not been offered. The abort is answered once the agent has said which came first.

**Not chosen.** Refusing every abort after the save is simpler, but a guest could then stand still for all of the allowed downtime against its operator's will.

**Tests.** `test_an_abort_that_the_offer_overtakes_loses_no_domain`, which failed in one run of three, `Leaving.ButNotIfTheOfferOfTheWholeVmHasOvertakenTheAbort` and `Managed.NorDoesAnAbortThatHasCrossedIt`.
