# A host ran its paused copy of a VM that it had seen run since

**Fixed.** Cost: a destination looks at one link before it takes a VM, in the blackout, and reads one directory after it has ordered the resume. A later move of that name to a host bars `take-over` of an older copy there, and `take-back` and `retry` too once it has found a VMM, even if that was a clash of names.

Found by an independent tester, in five ways. Every operator's word was true, and the first two needed none.
- The source's VMM died in the pause, the link was down, and the VM was booted afresh at the destination while that agent was away. When the link came back, the old copy ran beside it.
- The same, but the VM was booted on a third host and moved to either of the two.
- The VM had arrived and run there since, but the agent had lost its disk. `take-over` and `take-back` were accepted.
- So they were if the later move had run the VM there and ended as `lost`.
- Or if a later move from a third host was in precopy, or had been cancelled.

**Cause.** A destination asked whether its copy was stale only for an operator's order. A source asked only as a VMM attached, when an incoming one has no VM yet. And the proof lay only in the history, of which only some records counted.

**Fix.** Both ends post [the notice](stalled-agent-missed-a-fresh-boot.md), and an arrival leaves the note on all others of its name, as a boot does. It lies beside the socket, so it outlasts the disk. A destination with such a note refuses the handover, so the source keeps the VM, and it refuses a `take-over`.
A later move that has only begun is weaker proof. It refuses an operator's order, ends no copy, and goes with the disk.

**A bug in the fix,** which the same tester found: a stray boot in precopy left a note too, and cost the VM its life if its VMM later died in the pause. Both hosts now forget any note just before the pause.

**VMs with a manager** left no note as they arrived, but for the unsigned one of libvirt's hook. Without the hook, a source handed its old copy over while the same domain had come to it again and ran. The agent now signs the note with the UUID, after it has ordered the resume. Test: `test_an_old_copy_is_not_handed_over_once_the_domain_has_come_here_again` in [test_libvirt_namesakes.py](../../../tests/libvirt/test_libvirt_namesakes.py).

**Tests.** [test_stale_copies.py](../../../tests/boot_guard/test_stale_copies.py).
