# An earlier move that ends late overwrites where the VM went

**Open.** Without a fence, the VM runs twice. No fix has been tried.

Found by an independent tester.

**How it showed.** A VM went from a to b, back, and on to c. Only then did a learn how the first move had ended, after a cut, or a restart on a full or old disk. It asked only b about a boot, and admitted it.

**Cause.** `Farewells::ask` and `Migration::remember` write the note of where the VM went without looking for a later one.

**Meanwhile.** Give the hosts a fence, or let no supervisor restart a VMM whose VM has moved.

**Test.** `test_no_boot_of_a_vm_whose_earlier_move_has_ended_late` in [test_forgotten_departures.py](../../../tests/test_forgotten_departures.py) is expected to fail.
