# `status VM` is refused once a VM that stayed has exited

**Fixed.** Cost: `status --watch` of such a name exits with 15, as for a domain, and not with 5.

Found by an independent tester. A move is cancelled, and the VMM later exits. A plain `status VM` then exits with 5 and names the move's id, though a name is promised to mean its latest move.

**Cause.** `Listing::check_is_still_here` means to do so. A full disk [may have missed a later move](start-without-a-record-forgets-an-ending.md), and the VM must not be said to have stayed.

**Fix.** It answers, and marks the move as an earlier one, as for a domain. `cancel` is still refused.

**Tests.** `test_a_name_means_the_latest_move_though_the_vmm_has_exited` and `test_no_vm_is_said_to_stay_that_has_left_unrecorded`.
