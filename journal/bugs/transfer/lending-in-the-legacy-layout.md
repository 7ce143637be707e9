# Lending's look for a gap was fooled by the legacy layout

**Fixed.** Cost: a VMM in that layout is lent nothing, even if its memory is where no other mapping would go. Nor is one whose `RLIMIT_AS` leaves no room for both trials.

Found by an independent tester, who tried to break [the cure for a hole in lent memory](lending-can-leave-a-hole.md). Under `setarch -L` or `vm.legacy_va_layout`, a VMM that maps its memory as usual was lent pages. The harm itself was not staged: it takes a failed `mmap`, and another thread's mapping in the hole.

**Cause.** There the kernel fills the lowest gap first. So a trial mapping always lands above the VM's memory, which we took for proof that no hole in it would be chosen.

**Fix.** A second trial shows which way mappings go. If they go up, lending is refused before the VM is paused.

The tester then found that a second trial which failed, as under `RLIMIT_AS`, passed for the usual layout. Now it has to succeed.

**Test.** `test_nothing_is_lent_to_a_vmm_whose_mappings_get_the_lowest_gap`.
