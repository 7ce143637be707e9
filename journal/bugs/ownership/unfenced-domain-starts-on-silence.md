# A domain without a fence starts on its former host while an agent is down

**Fixed.** Cost: a domain that has a disk and no fence needs an operator's word to be evacuated to a host that it has left, if a host on its way is silent. It does not start there without that host's agent.

A domain on a network disk moved from alpha to beta. With either agent killed, `virsh create` on alpha succeeded, and both copies ran on one disk. A manager does that in a hard reboot after it has missed the end of a move.

**Cause.** A domain left only [a lead](host-has-no-lead.md), which silence overrules, on the grounds that an evacuation looks the same. With a fence that is safe. Without one, nothing else stands in the way.

**Fix.** A domain leaves the same record as any VM, by what its QEMU tells of its fence. Three things differ, since a manager also moves its domains unseen.
- A refusal never makes the record firm, so the manager's next try gets in once the other host says no.
- A domain that attaches with the record's ticket has come back, as by QEMU's own migration. The record becomes a lead.
- A domain without any writable disk still leaves a lead. The agent knows it by the text of the VMM's answer, which b1b81e6d's adapter gives too.

| not chosen | why |
| --- | --- |
| The same rule for a domain without a disk | It would save one comparison, but cost such a domain its unattended evacuation, and there is no disk to damage |
| To look at the marks at the boot, as `pageferry run` does | `pageferry-qemu` asks before QEMU has opened its disks, and only QEMU can reach a mark that is not on a file |

**What is left.** A first move to [a host that shares no mark](unshared-fence-passes-for-one.md), and [a departure by QEMU's own migration](qemus-departure-left-no-record.md), were cured later. b1b81e6d's agent writes a lead, and its `pageferry-qemu` starts a domain without an agent.

**Tests.** [test_libvirt_unfenced_departures.py](../../../tests/libvirt/test_libvirt_unfenced_departures.py).
