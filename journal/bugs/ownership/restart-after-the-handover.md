# A supervisor restarts the source's VMM after the handover, and the VM runs twice

**Partly fixed.** Cost: one link in `/run` at each handover, made under the core's lock. A boot within ten minutes of the VM's leaving waits up to 3 s for the destination's answer.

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
By reading, that goes too far: it is also removed when the destination is only silent, and before the boot is admitted. The next agent then lets a supervisor in although the destination answers. It should go only on a clear "no", after the VMM has attached. This is open, and has no test.

**What is left, and why.** Only a running agent asks, and one of 7d03e6b5 does not answer that question. Without a notice, a source cannot tell a supervisor from a failover if the destination is silent, and that cannot be fixed.
Two more cases could be, and have a test that is expected to fail. A reboot takes the link, so the history needs a field for the address. And a destination that has sent the VM on says only that it does not run there.
To refuse for that would stop the failover after the third host's crash, and it cannot ask on by itself, since one thread answers all its callers. So its answer has to name the next host, for the source to ask, with a limit on the hops.
A domain is refused only until its move has ended. [The fence](../../decisions/fence.md) covers all of those, where storage is shared.

**Tests.** [test_boots_after_the_handover.py](../../../tests/test_boots_after_the_handover.py).
