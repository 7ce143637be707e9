# A managed move that had completed was called `unknown` after a restart on an old disk

**Fixed.** Cost: none beyond that of [asking the peer](source-never-learnt-an-unsaved-ending.md).

Found by an independent tester of the data, who saw it once.

**Cause.** The disk had the move as under way, and its VMM had gone. For a VM that has a manager, `LibvirtControl` then shows the move as ended and `unknown`, since libvirt may end a QEMU while the agent is down.

**Fix.** A source now asks its peer, and says `completed` again once that has answered. Until then [it shows no ending](unknown-and-then-completed.md).

**Test.** `test_a_source_with_an_old_disk_learns_that_a_managed_vm_has_arrived` and `test_a_source_with_an_old_disk_tells_no_other_ending_until_it_has_asked`.
