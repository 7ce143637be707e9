# A VMM that attaches and never runs makes the moving copy stale

**Fixed.** Cost: none.

Found by an independent tester. A VMM with `PAGEFERRY_TELLS_OF_RUN` attached on a third host in the pause, and exited. The destination was refused, and the VM ran nowhere.

**Cause.** `pageferry_attach()` marked a boot's run whatever the flag.

**Fix.** With the flag it only takes the lock. `pageferry_will_run()` marks the run, as the header has always asked before any start.

**Tests.** `test_a_vmm_that_tells_of_no_run_makes_nothing_stale` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py).
