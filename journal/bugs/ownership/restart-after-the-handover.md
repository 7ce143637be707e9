# A supervisor restarts the source's VMM after the handover, and the VM runs twice

**Fixed.** That holds for a VM without a manager. Cost: one link in `/run` at each handover, made under the core's lock, and those of [the one record of a departure](../../decisions/one-record-of-a-departure.md).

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
By reading, that goes too far: it is also removed when the destination is only silent, and before the boot is admitted. The next agent then lets a supervisor in although the destination answers. It should go only on a clear "no", after the VMM has attached.

**The rest had one cause,** and testers and a reviewer found each of them: silence, errors and time all counted as "it runs nowhere". So a boot got in after a reboot of the source, after ten minutes, with another size of memory, once the VM had moved on, while either agent was down or slow, and while the destination's VMM had yet to attach again. One silent answer also erased the note. And the next agent turned away a VMM that was already running, which only hid it.
[The one record of a departure](../../decisions/one-record-of-a-departure.md) replaces the second, fourth and fifth cures. It does refuse the failover that the second had spared, until an operator's word.

**What is left.** A domain is refused only until its move has ended, since its manager also moves it unseen. It needs [the fence](../../decisions/fence.md).

**Tests.** [test_boots_after_the_handover.py](../../../tests/boot_guard/test_boots_after_the_handover.py) and [test_departures.py](../../../tests/boot_guard/test_departures.py).
