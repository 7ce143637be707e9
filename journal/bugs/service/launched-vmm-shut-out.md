# A launched VMM was shut out once its launcher had exited

**Fixed.** Cost: one more empty file for each such VMM, removed at the next launch after it has exited.

Found by the audit. After a restart in postcopy the agent refused a VMM of another user, and the VM stayed frozen.

**Cause.** The only record was the launcher's, and went with it.

**Fix.** The VMM gets a record of its own when it is first recognised.

**Test.** `test_a_launched_vmm_is_taken_back_in_postcopy_though_its_launcher_has_exited`.
