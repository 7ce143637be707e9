# A destination that waits for its disk denies that the VM runs there

**Fixed.** Without a fence, the VM ran twice. It has the costs of [the one record of a departure](../../decisions/one-record-of-a-departure.md).

Found by an independent tester.

**How it showed.** The VM had arrived, and the destination's `state_dir` hung as the ending was written. The source lost its VMM and keeper, asked the destination, heard "no", and admitted a boot.

**Cause.** Until the ending is recorded, the VMM counts as arriving though the stage is completed. Neither `VmRegistry::runs` nor `has_taken_vm_in` counts that.

**Fix.** A VMM whose move has completed runs the VM. And [the answer](../../decisions/one-record-of-a-departure.md) has a third value, so "no" takes proof.

**Test.** `test_no_boot_of_a_vm_whose_arrival_has_yet_to_be_recorded` in [test_forgotten_departures.py](../../../tests/boot_guard/test_forgotten_departures.py).
