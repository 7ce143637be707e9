# An earlier move that ends late overwrites where the VM went

**Fixed.** Without a fence, the VM ran twice. It has the costs of [the one record of a departure](../../decisions/one-record-of-a-departure.md).

Found by an independent tester.

**How it showed.** A VM went from a to b, back, and on to c. Only then did a learn how the first move had ended, after a cut, or a restart on a full or old disk. It asked only b about a boot, and admitted it.

**Cause.** `Farewells::ask` and `Migration::remember` write the note of where the VM went without looking for a later one.

**Fix.** No ending writes [the one record of a departure](../../decisions/one-record-of-a-departure.md), and a move that is picked up after a restart leaves another move's alone.

**Test.** `test_no_boot_of_a_vm_whose_earlier_move_has_ended_late` in [test_forgotten_departures.py](../../../tests/boot_guard/test_forgotten_departures.py).
