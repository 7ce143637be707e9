# A `take-back` that the fence refuses loses the VM

**Open.** Found by an independent tester of the fence.

**How it shows.** The VM runs at its destination in postcopy, behind a cut, and an operator wrongly says `take-back`. The fence keeps the source's copy from running. But when the link returns, the source sends nothing, and the VM waits for ever.

**Cause.** `SourceHandover::take_back` ends the move before the fence is asked.

**The cure to finish.** [This patch](refused-take-back-loses-the-vm.patch) has the order stop the lanes and ask the VMM to resume. It ends the move only once the resume has begun, and lets it go on after a refusal. It has not been tested, and neither the model nor the simulator knows it.

**Test.** `test_a_move_goes_on_after_a_refused_take_back` in [test_wrong_orders.py](../../../tests/test_wrong_orders.py) is expected to fail.
