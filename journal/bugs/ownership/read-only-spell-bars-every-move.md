# Storage that was read-only for a moment bars every later move

**Fixed.** Cost: none while the storage is sound.

Found by chaos with troubled storage, in 2 of 45 seeds. A move failed on read-only storage, and the source resumed. Each later move failed with "cannot be written", though the storage was sound again.

**Cause.** The VMM had taken its lock through a read-only descriptor, and kept that for as long as the VM ran.

**Fix.** Such a descriptor is replaced as soon as the file opens for writing.

**Test.** `test_a_vm_that_resumed_on_read_only_storage_moves_once_that_is_mended` in [test_fence_errors.py](../../../tests/fence/test_fence_errors.py).
