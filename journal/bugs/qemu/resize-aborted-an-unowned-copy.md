# `virsh blockresize` aborted a paused domain that had yet to be handed over

**Fixed.** Cost: such a command waits up to 5 s for the handover at the destination, and then fails.

Found by an independent tester of the connectors.

**How it showed.** `virsh migrate --suspend` succeeded while the source's agent was down. A `blockresize` at the destination then aborted QEMU, which had the only copy.

**Cause.** libvirt takes the domain for an ordinary paused one, but QEMU holds its disks only from the handover on, and asserts that it does. QEMU's own migration has the same fault.

**Fix.** Once libvirt has ended its job, the proxy refuses the commands of QEMU's block layer at either copy until that holds the disks, but for a few that write nothing.

**Failed attempt.** That missed a domain that had stayed, and whose resume had been given up over a busy disk, as an independent tester of the handover found. It now takes its disks first.

**Test.** `test_no_disk_is_changed_by_a_copy_that_does_not_hold_it`, and `Leaving.ADomainThatStayedWithoutItsDisksTakesThemBeforeItChangesOne`.
