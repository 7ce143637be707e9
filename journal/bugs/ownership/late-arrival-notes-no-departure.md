# A source that hears of the arrival after `abandon` boots the VM again

**Open.** Without a fence, the VM runs twice. No fix has been tried.

Found by an independent tester.

**How it showed.** The link was cut as the move completed, and the operator abandoned it at the source. Once the link was back, the source said that the destination had the VM. Yet it admitted a boot without asking there.

**Cause.** `Farewells::settle` writes no note of where the VM went, as `Farewells::ask` does.

**Meanwhile.** Give the hosts a fence, or let no supervisor restart a VMM whose VM has moved.

**Test.** `test_no_boot_of_a_vm_that_has_arrived_though_it_was_abandoned` in [test_forgotten_departures.py](../../../tests/test_forgotten_departures.py) is expected to fail.
