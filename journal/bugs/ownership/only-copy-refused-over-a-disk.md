# A destination refused the only copy of a domain over a busy disk

**Fixed.** Cost: a destination tries its disks for 5 s and then waits for the source's next heartbeat before it refuses a domain, and the guest is paused for that long.
If it has got some of several disks, the source's first try at them fails, which adds 5 s, and the whole of a cut that comes just then.
It does not let go of them, since QEMU aborts when it is told to let go of a disk that it does not hold. There is a flag in `Status`, which makes version 8 of the wire, and `pageferry_will_run()` in the library. An older agent cannot open the ledger of a VM that is on its way back.

Found by an independent tester of the VMM's side. [The cure that takes the disks after the source's promise](../libvirt/claim-wrote-the-disks.md) had caused it.

**How it showed.** The source's QEMU was killed at the offer, while a reader had the disk open for 2 s. The destination refused the domain, and no QEMU was left.

**Cause.** The refusal was given without knowing that the source could still run the domain.

**Fix.** A source whose VMM has exited says so with its handover, and the destination then takes the VM and gives `cont` until the disks can be had.
A refusal no longer ends the migration. The destination promises not to take the VM unasked, and keeps its copy. The source resumes the VM, and ends the migration only once its VMM has answered.
If that VMM goes first, a note in the ledger says whether it has run the VM again, and if not, the destination is asked to keep it. QEMU writes the note as its vCPUs start, and not when the command comes, since one whose main loop hangs still reads commands.
The model finds the old bug as `BUG_MANAGED_REFUSAL_DISCARDS`, and the simulator as `refusal_discards`. The model also finds three ways in which the cure could run a stale copy.

**Failed attempts.** The source's word alone failed its test, since a QEMU that is killed takes a while to exit. So the disks are also tried for 5 s. That still lost a domain whose QEMU died after its agent had last spoken.
A refusal that waited for the source's next status still lost one whose QEMU hung, and died later.
The flag was first added within version 7, and an independent tester of the VMM's side found that no move then worked with an agent of that version.
And `take-over` was at first allowed for a whole VM that had been given back. An independent tester of the handover ran a stale copy that way, so it is refused, as after any request to keep the VM.

**Where it ends.** A resume that fails also ends the migration, and the domain is then the source's alone, like any paused domain. The destination's QEMU may hold some of the disks, and lets go of them only by exiting,
so to keep it any longer could leave both paused for ever. An older source is refused as before.

**Tests.** `test_nor_does_it_if_the_sources_qemu_has_died` and the four that follow it in tests/libvirt/test_libvirt_handover.py, `Managed.ButNotIfItIsTheOnlyCopy`, `Managed.NorIfItHasBecomeThatSinceTheSourcesLastWord`, and `GivenBack.*`.
