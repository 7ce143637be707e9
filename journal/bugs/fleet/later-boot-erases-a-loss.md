# A VM that was booted afresh erased the loss of its namesake

**Fixed.** Cost: a VM that has arrived counts as perhaps lost, and pauses a rollout, if its source cannot tell so, no planner saw it arrive, and its destination has no record of it or an older agent. After QEMU's own migration it is enough that the source cannot tell. A first report has up to 64 more endings, and a loss keeps its claim in the intent.

Found by an independent tester, in [the cures for a fresh VM that passed for a lost one](fresh-vm-passes-for-a-lost-one.md). The check of the promises then showed it on a third host.

**How it showed.** Both agents and both VMMs were killed in postcopy, and the planner noted that the VM may be lost. When it was booted afresh, on any host, that note went, and `drain` exited with 0.

**Cause.** The planner believed any VM of that name, unless it had a reason not to. Each earlier cure had added one such reason.

**Fix.** It now believes only [proof](../../../src/fleet/fate.h): the destination calls that very move completed, or one of the move's two VMMs runs the VM or has sent it on.
Destinations retell their latest arrivals to a new planner for that. The move of a namesake says nothing about the claim, nor does one move's failure about the next.

**Tests.** [test_booted_afresh_later.py](../../../tests/fleet/test_booted_afresh_later.py) and `Fate.*`.
`Drain.TellsOfAVmWhoseEndingIsUnknownUntilItShowsUp` and `.BelievesOnlyTheSourceOfAVmThatWasOnItsWayToADeadHost` had a mere name take a loss back. They now give the proof.

**Failed attempt.** At first a QEMU that is not attached was known by its process id at both ends. But libvirt also lists a domain whose postcopy has failed, and a tester of this fix had `drain` exit with 0 over one. That id now shows only that a move never took the domain from its source. Test: `Fate.NorDoesADomainThatLibvirtMerelyLists`.

**What stays.** A claim learns its move's id from reports. If none has had it, a namesake that is then moved by hand between the same two hosts, and of whose move the source tells nothing either, passes for the VM.
