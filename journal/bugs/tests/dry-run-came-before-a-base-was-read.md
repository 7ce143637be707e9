# A test's dry run came before a base had been read

**Fixed.** No cost.

Found by a whole run. `test_a_vm_moves_onto_a_base_with_the_same_data` failed once, since its dry run said that the waiting VMM had yet to finish reading its base.

**Cause.** The test. That answer is true, and [new](../qemu/base-differs-between-the-samples.md). A VMM waits only 800 ms for its base before it gives it, and the test asked at once.

**Fix.** `verdict()` in [test_qemu_machines.py](../../../tests/qemu/test_qemu_machines.py) asks again while that is the answer, and for no other. The first verdict is held to the same assertions as before.
