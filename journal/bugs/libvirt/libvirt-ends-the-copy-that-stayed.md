# libvirt ends the source of a paused move whose destination has just died

**Fixed.** Cost: a move that fails after the offer of a whole domain shows no ending, and holds its host's drain, until the source's libvirt has given it up, however long that libvirtd is away. The domain stays paused until then, as it did before. `virsh migrate` still succeeds, and the domain comes back only by an operator's `retry`.

Found by ourselves, by reading, and then staged. A domain moves paused, or with `--suspend`. The destination's libvirt finishes, and its QEMU dies before the source's libvirtd has ended the other.
Both agents say `failed`, which means that the domain stays. But libvirt ends the source's QEMU, and `virsh migrate` succeeds. The domain is on neither host, and its memory is lost. The moment is short unless that libvirtd is slow.
QEMU's own migration lost the domain in the same trial, but we promise that the loss of a destination before the handover does not.

**Cause.** The source's VMM answers its `resume`, which for a paused domain runs nothing. So the migration ends and the agent lets go of the memory, while libvirt, which has heard "completed" from both, has yet to act on that.

**Fix.** The agent holds that `resume` back until libvirt has asked for the domain, or libvirtd's read-only socket says that it has no job for it. If libvirt ends the QEMU instead, that has provably not run the domain again, so the source [keeps it](managed-vm-gets-no-second-attempt.md).
Meanwhile the proxy takes neither a `cont` by the monitor nor a restarted libvirtd's first command for a decision. A domain that the destination has given back is resumed at once, since libvirt's `cont` there waits for that.
The model has this already: a source's VMM that dies before its resume.

**Not chosen.** The first idea was to have the adapter fail the `resume`. The agent gives up on one that fails for 30 s, and a libvirtd can be away for longer.

**Tests.** `test_a_paused_domain_outlives_a_destination_that_dies_before_the_handover` in [test_libvirt_last_steps.py](../../../tests/libvirt/test_libvirt_last_steps.py), with libvirt 9 and 11, and `Leaving.AlsoIfTheDestinationHasFailedSince`.
