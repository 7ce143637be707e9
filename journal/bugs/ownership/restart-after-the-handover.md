# A supervisor restarts the source's VMM after the handover, and the VM runs twice

**Partly fixed.** Cost: one link in `/run` at each handover, made under the core's lock. A boot of a VM that has left waits up to 3 s for the destination's answer.

Found by an independent tester. The source's VMM was killed in postcopy and started again. Both agents were up, both copies ran, and the watch exited with 0.
QEMU's image locks did not help before the destination's resume: the fresh QEMU could write and shut down, and the old copy then ran on the changed disk.

**Cause.** The agent refused only a boot beside a *living* VMM, and a boot ended the old copy only before the handover.

**Fix.** The move's notice shows the handover, and both the library and the agent refuse a boot while it does. The source sets that before its last look for a boot's note, and a boot looks for it after leaving its note, so one of the two sees the other.
To refuse every boot while a move is open would have been simpler. But a VM that is kept for a `retry` may rightly be booted, also without an agent.

**Second bug.** A supervisor tries again, and so got in as soon as the move had completed. The agent now asks the destination whether the VM runs there.
A refusal until an operator's word was considered, and would have refused the failover that follows a destination's crash.

**Third bug,** found by the next tester. libvirt started a domain again in postcopy, so the emulator now looks at the notice too.

**Fourth bug.** A notice is void once the keeper has died as well, or the host has rebooted. To refuse by the agent's open record instead was tried, and refused the rightful boot after both hosts' VMMs had died.
So the agent asks the destination of such a record too, and a destination counts a VM in postcopy as running while its VMM lives. That VM will never get the rest of its memory, but its vCPUs and devices can write the disks until they fault.

**Fifth bug.** An agent forgot a completed move's address when it restarted, since the history keeps that only while a move is open. A link beside the socket now has it. To keep `ask_at` in the ended record would have made an agent of 7d03e6b5, after a rollback, ask again and rewrite the ending.
A tester then found that the link outlived a rightful boot, so the next agent turned that running VMM away while a namesake ran at the destination. Such a boot now removes it.
That went too far: it was also removed when the destination was only silent, so the next agent let a supervisor in although the destination answered.

**Sixth bug.** A reboot took the link, and a reboot is what follows a drain. Nor did anyone ask a third host that the VM had moved on to.
So the link and the agent's table are gone, and the history has the address in a field of its own, which 7d03e6b5 ignores. It is cleared on a clear "no", after the VMM has attached. The limit of ten minutes went too: patching a host takes longer.
To refuse because the destination has sent the VM on would stop the failover after the third host's crash. And the destination cannot ask on by itself, since one thread answers all its callers. So its answer names the next host, and the source follows the way, within the same 3 s.

**Seventh and eighth bugs,** found by the next tester with every agent up. The VM was moving on, and the second host's VMM died after a handover that the third had not heard of. Both said "not here", so the first host booted the VM, and the third then resumed it.
A host now counts a loaded copy as running, unless the move's own source asks. And a namesake with other memory that left later hid the VM's departure, since sizes were compared only after the latest move was chosen.

**Ninth bug.** An agent that had restarted said "not here" until the VMM had attached again, which a stalled one does not. It now also counts the VMM in which its history says that the VM arrived, while that holds its presence lock.
A first form took a keeper's lock for the VMM's, so it now holds only while that arrival is the last move. By reading, two gaps are open: a stalled VMM whose last move has not ended,
and a VMM that attaches between the look at the registry and that at the history. Swapping those two looks cures the second.

That tester also saw these, which stay:
- A VM went from a to b to c, died there, and was booted on a. A boot on b then gets in, since b's way ends at c.
- A namesake with other memory at the destination refuses a rightful boot. To compare sizes there would let a supervisor in once the VM has been restarted with more memory, which is worse.
- A VM was booted while the destination was down, and later there too. The source's next agent turns the running VMM away, which does not stop it. The agent cannot tell that call from a boot:
  the presence lock will not do, since a booting VMM takes it early if a notice is posted. The VMM would have to say so.

**What is left, and why.** Only a running agent asks, and one of 7d03e6b5 does not answer that question. Without a notice, a source cannot tell a supervisor from a failover if a host on the way is silent, and that cannot be fixed.
A domain is refused only until its move has ended. [The fence](../../decisions/fence.md) covers all of those, where storage is shared.

**Tests.** [test_boots_after_the_handover.py](../../../tests/test_boots_after_the_handover.py).
