# Under strict overcommit, a file that shrank killed the agent

**Fixed.** Cost: none.

Found by the audit, by reading only. With `vm.overcommit_memory=2`, the private memory with which the SIGBUS handler covers a region counts in full, and may be refused.

**Fix.** The handler then covers it with a sparse memfd.

**Test.** `test_a_file_that_shrinks_under_strict_overcommit_spares_the_agent` in [test_hostile_tenant.py](../../../tests/security/test_hostile_tenant.py). A preloaded library acts the refusal out. The machine's own setting was not changed, so the real mode has not been tried.
