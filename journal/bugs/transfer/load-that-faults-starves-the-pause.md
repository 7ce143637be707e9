# One fault of its load left a paused VM behind another's storm

**Fixed.** Cost: none beyond that of [the cure that it restores](paused-vm-starved-by-faults.md).

Found by a tester. A VM with a manager, whose load faulted once beside another VM's storm, stood still for 5.3 s, and its move failed. It was a regression, from [the cure that lets such a load go first](paused-vms-bulk-delays-its-own-load.md).

**Cause.** A frame got its place in line when it first bid. Bulk that bid while the load's fault was being served joined the line behind all faults, and stayed there when it was to take turns with them again.

**Fix.** Bulk that becomes pressing while it waits is put in line anew.

**Tests.** `LinkSchedulerTest.BulkThatWaitsBehindAStormTakesTurnsOnceItIsPressing`, and `load_faults` in tests/transfer/test_starved_pause.py, which failed in two runs of three without the fix.
A first draft of that case passed without it, because the page that the load read had not changed, and so did not fault.
