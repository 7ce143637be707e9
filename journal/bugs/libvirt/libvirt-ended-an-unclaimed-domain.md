# libvirt ended a domain that had been handed over unclaimed

**Fixed.** Cost: up to a second more of blackout for a domain whose source QEMU has died. Its source holds the memory until the destination's libvirt has finished.

Found by an independent tester of second attempts.

**How it showed.** The source's QEMU died after the save, and before a slow libvirtd had read of that. The agents handed the domain over and completed the move. libvirt failed its job, and killed the destination's QEMU, which had the only copy.
A restart of the destination's libvirtd did the same.

**Cause.** The exit of the source's VMM counts as the manager's decision, though it may be a crash. The destination then answered its `resume` without running anything, so the source let go.

**Fix.** The adapter fails that `resume` until libvirt has said `cont`, or has ended its job on the connection that began it. The library notes a resume at such a destination only when it goes ahead.
So a QEMU that libvirt ends sooner has provably never run the domain, and the source [keeps it](managed-vm-gets-no-second-attempt.md). The model has that case already: an owner that dies before it has run.

**What that left.** A libvirtd that died in the moment between its last command and its own note of the job's end [still killed a paused domain](libvirtd-dies-at-its-last-command.md).

**Test.** `test_a_domain_is_kept_if_libvirt_ends_the_qemu_that_was_handed_it_unclaimed`.
