# A dry run promised a move onto a replaced base

**Fixed.** It was never released. Cost: such a move waits in `prepare` until both files have been read.

Found by the reader of [a test's mend](../tests/dry-run-came-before-a-base-was-read.md). If a base had been replaced under its name, and comparing the two files took over 800 ms, the dry run said that the VM fits. The move was then refused at its pause, unharmed.

**Cause.** A description that is not ready in time has no disks, and names a base that is being read. That comparison runs on the survey's own thread, which the reader of bases knows nothing of.

**Fix.** The description names that base too.

**Test.** `test_nor_of_a_replaced_base_that_is_still_being_compared` in [test_qemu_image_limits.py](../../../tests/qemu/test_qemu_image_limits.py).
