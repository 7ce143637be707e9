# A VM that is detached during its resume keeps the fence's lock

**Fixed.** Cost: none.

Found by an independent tester. No host had the VM, and every boot was refused while the process lived on with its other VMs.

**Cause.** A callback may wait for memory for ever, so such a detach leaks the VM's object. That had the lock, and the thread which renews it.

**Fix.** A detach tells that thread to end, and it lets go as it does. The detach itself must not wait for storage.

**Tests.** `test_one_that_detaches_there_keeps_no_boot_away` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py).
