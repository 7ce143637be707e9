# A destination that waits for its disk denies that the VM runs there

**Open.** Without a fence, the VM runs twice. No fix has been tried.

Found by an independent tester.

**How it showed.** The VM had arrived, and the destination's `state_dir` hung as the ending was written. The source lost its VMM and keeper, asked the destination, heard "no", and admitted a boot.

**Cause.** Until the ending is recorded, the VMM counts as arriving though the stage is completed. Neither `VmRegistry::runs` nor `has_taken_vm_in` counts that.

**Meanwhile.** Give the hosts a fence, or let no supervisor restart a VMM whose VM has moved.

**Test.** `test_no_boot_of_a_vm_whose_arrival_has_yet_to_be_recorded` in [test_forgotten_departures.py](../../../tests/test_forgotten_departures.py) is expected to fail.
