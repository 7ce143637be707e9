# A host that named no sources took VMs from any host

**Fixed.** Cost: a file without `migration.sources` needs that key before the upgrade. `["*"]` is what its absence meant.

Found by a review of the defaults. Without the key, any host of the CA could fill a waiting VMM or use the launcher. Only the packaged file closed that.

**Cause.** The default was kept open for the sake of upgrades.

**Fix.** [It is now empty](../../decisions/safe-defaults.md).

**Test.** `test_a_host_that_names_no_sources_lets_nobody_fill_a_waiting_vmm`.
