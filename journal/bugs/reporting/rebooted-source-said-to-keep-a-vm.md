# A destination waits for ever for a `retry` on a source that has rebooted

**Fixed.** Cost: a source goes on calling the destination of a record that an operator has closed, at worst every 5 minutes, until it has an answer.

Found by an independent tester of `retry`. The source had lost the kept VM with its reboot, and the destination still said that it had the only copy, even after an `abandon` at the source.

**Cause.** A source with only its disk sends no farewell. It asks how the migration ended, and the destination made nothing of that.

**Fix.** A source asks only once the kernel says that its VMM and keeper have gone, so the destination takes the question for its last word. The source also asks after an `abandon`. One that has lost its disk too cannot, so the destination's words no longer say who has the VM.

**A bug that the test found.** A keeper took its locks only once it ran. If it was slow to start and its agent died, the next agent took it for gone: it asked, allowed `abandon`, and would have allowed a reboot. The agent now takes those locks for it, and knows such a process by its command line.

**Tests.** `test_a_destination_stops_waiting_for_a_source_that_has_rebooted` and `test_but_not_for_one_whose_keeper_is_only_slow_to_start` in [test_last_word.py](../../../tests/handover/test_last_word.py).
