# A source that hears of the arrival after `abandon` boots the VM again

**Fixed.** Without a fence, the VM ran twice. It has the costs of [the one record of a departure](../../decisions/one-record-of-a-departure.md).

Found by an independent tester.

**How it showed.** The link was cut as the move completed, and the operator abandoned it at the source. Once the link was back, the source said that the destination had the VM. Yet it admitted a boot without asking there.

**Cause.** `Farewells::settle` writes no note of where the VM went, as `Farewells::ask` does.

**Fix.** The source writes [the one record of a departure](../../decisions/one-record-of-a-departure.md) as the move begins, and `abandon` leaves it.

**Test.** `test_no_boot_of_a_vm_that_has_arrived_though_it_was_abandoned` in [test_forgotten_departures.py](../../../tests/boot_guard/test_forgotten_departures.py).
