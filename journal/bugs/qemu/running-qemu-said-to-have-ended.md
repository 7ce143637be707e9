# A restarted agent says that a QEMU has ended, which still runs

**Fixed.** Cost: none.

Found by [the second check of the promises](../../measurements/promises-checked.md), in 6 of 1,714 moves. A managed move had ended, its VMM had begun another, and the agent came back with an old disk. Of the first move it said `unknown`, which is true, and "its QEMU here ended while the agent was down", though that VMM ran the VM on this very host.

**Cause.** `LibvirtControl::agents_migrations` gives one reason, whether the VMM has gone or [has attached with another ledger](../reporting/stalled-vmm-said-to-have-ended.md).

**Fix.** It says only that this host has no record of the ending.

**Test.** `test_a_vmm_that_runs_is_not_said_to_have_ended`.
