# `status VM` is refused once a VM that stayed has exited

**Open.** No cure was tried yet.

Found by an independent tester. A move is cancelled, and the VMM later exits. A plain `status VM` then exits with 5 and names the move's id, though a name is promised to mean its latest move.

**Cause.** `Listing::check_is_still_here` means to do so. A full disk [may have missed a later move](start-without-a-record-forgets-an-ending.md), and the VM must not be said to have stayed.

**What is left to try.** Answer, and mark the move as an earlier one, as for a domain. `cancel` and `status --watch` must still not succeed.

**Test.** `test_a_name_means_the_latest_move_though_the_vmm_has_exited` is expected to fail.
