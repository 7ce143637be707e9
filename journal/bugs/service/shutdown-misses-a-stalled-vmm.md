# A shutdown missed a postcopy that only a stalled VMM knew of

**Fixed.** Cost: `ListVms` has one more field. A shutdown also waits, for its 25 minutes, for a stalled VMM that is in no move, if any VMM on the host has been in one.

Found by an independent tester.

**How it showed.** In postcopy an agent came back with an empty disk while its VMM was stopped. `end-migrations` exited with 0 within seconds, at the source and at the destination alike. The host would go down, and the VM be lost.

**Cause.** The script believed an empty `pageferry list`. That tells of a VMM that has not attached only if the disk has its move.

**Fix.** `list --vms` says when [a VMM is not attached](../security/local-user-blocks-a-reboot.md), and the script then waits as long as any process holds a ledger.

**Test.** `test_a_shutdown_waits_for_a_postcopy_that_only_a_stalled_vmm_knows_of`. Its last step, which it had never reached, asked for the move before the VMM had attached again, and now waits for that.
