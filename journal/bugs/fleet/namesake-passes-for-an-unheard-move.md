# A namesake's move passed for one whose id no planner had heard

**Fixed.** A source's agent of the last release still has it. Cost: a migration's id has 44 random bits in place of 64. About one namesake in a million still passes.

Found by an independent tester.

**How it showed.** A drain's move was lost while no planner was up, and both hosts came back with empty disks. Cut off from the planners, the source booted the VM afresh, moved it by hand to the same host, and lost its disk again. `drain` exited with 0.

**Cause.** A claim learns its move's id from reports. Without one, it took any arrival of that name from that source. A domain's claim did so even with one, since its id changes.

**Fix.** The last 20 bits of an id are [a checksum](../../../src/base/move_id.h) over the rest and the presence id of the VMM that is left. The claim has that presence id, so the planner can check a destination's word by itself. The wire and the stored records are unchanged.

The same mistake was in the source's word on a domain that is not attached, which names no VMM. Such a move now counts as a namesake's if it began after the source had rebooted.

**What was weighed.** To ignore the destination's word would call every VM lost whose source dies unheard after a sound move. An id that the planner chooses would not reach a domain's move, which libvirt begins, nor a move by hand.

**Tests.** [test_fleet_namesakes.py](../../../tests/fleet/test_fleet_namesakes.py), `MoveThatNoReportHasHad.*` and `Fate.ADomainThatHasLeftSinceItsSourceRebootedIsANamesake`.
