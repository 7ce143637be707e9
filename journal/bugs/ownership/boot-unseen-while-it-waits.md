# A boot was unseen while it waited for a stalled agent

**Fixed.** Cost: an early `cont` waits for the agent, for up to 10 s, and QEMU may answer nothing meanwhile. One in QEMU's first moments is answered before it takes effect.

Found by an independent tester. A source's agent was stalled in the pause, its QEMU died, and the VM was started there again. The agent went on within 10 s, handed the old copy over, and then admitted the new one. Both ran.

**Cause.** The library took its lock, and left its note, only once the agent had answered or 10 s had passed. The test of [the earlier fix](stalled-agent-missed-a-fresh-boot.md) waited that long.
And nothing held back a monitor's `cont` until QEMU had attached, so a guest could run with no lock and no note, and ahead of any refusal.

**Fix.** A VMM that boots a VM for which its host has a move's notice takes its lock before it calls the agent. The handover then waits for that call to be read.
`pageferry run` puts off a `cont` while it looks at the machine, and holds it while it calls the agent.

**Not chosen.** Leaving the note before the call: a boot that the agent then refuses would have ended the only copy. Holding `cont` from QEMU's start: it has the big lock, which the adapter needs in order to attach.

**A debugger** could still start the guest while the adapter looked at the machine, and it then ran until the agent's verdict. Such a start cannot be refused or held. So the adapter has QEMU stop again before it lets go of its big lock, which no vCPU has had by then, and starts the guest once it is admitted. It asks for the stop of a snapshot, of which QEMU tells no debugger. The fence marks no run for it either: at first it did, and a refused twin made a stopped guest stale. To end QEMU instead would have hit scripts that attach a debugger at once.

**Tests.** [test_qemu_early_boots.py](../../../tests/qemu/test_qemu_early_boots.py).
