# A dry run of a drain missed a VMM that was not attached

**Fixed.** Cost: none.

Found by the audit.

**How it showed.** It exited with 0 and listed nothing, though that VM would have stayed.

**Cause.** The command ignored `unaccounted`.

**Fix.** It says so, and exits with 13.

**Tests.** `test_a_dry_run_says_that_a_vmm_which_is_not_attached_would_stay`.
