# A `retry` ran the old copy beside a VMM that had yet to attach

**Fixed.** Cost: while a VMM has not attached to a restarted host, another attempt there waits, and a `retry` that has left that host is refused, for up to `migration.peer_timeout` from its agent's start. A host that has lost the record refuses such a `retry` while any VM of that name runs there.

Found by an independent tester of [an earlier fix](refusal-came-before-a-vmm-attached.md). The VM was booted at the destination while that agent was down. A `retry`, on the operator's false word, reached the next agent before that VMM did, and both copies ran.

**Cause.** That fix held back only the refusal which lets a source resume the VM, and not the start of another attempt.
The first cure fell short, as the same tester showed. It needed the failed attempt's record, which an old or empty disk lacks. And a source that asked before it sent the VM to another host was answered at once.

**Fix.** No attempt begins while the kernel shows a VMM that the agent has not heard from, whatever the disk has. The move's own VMM is left out, by its record or else by its notice.
A source that asks is told that the agent has just restarted. It asks again for 2 s, since a sound VMM attaches sooner, and then refuses the `retry`. Once that VMM has attached, a host without a record says that the VM runs there.
The first try gave that answer to the source's lanes too. They learn from the ending which attempt has failed, so they are answered as before.

Another tester found that a VM which was being moved on did not count as running there. Now it does, and so does one that is arriving in postcopy, which has no test.

Once that move had ended, the host let the `retry` go again, since nothing in its history said that the move came after the pause. So the note beside the sockets now has the VM's name, and a boot is noted there for each open move whose record is lost. That is not done for a VM with a manager, whose name proves too little. `test_no_retry_goes_elsewhere_once_the_boot_is_being_moved_on` shows both.
A third tester found that this barred the only copy after a boot in precopy. The move's own ledger now takes such a note back, as `test_a_boot_in_precopy_bars_no_retry_on_an_empty_disk` shows.

**Limits.** That of the earlier fix holds here too: a VMM that stalls for longer than the wait is missed. So is [a boot that has ended](retry-missed-a-boot.md) on a host that has lost its record and rebooted. An older source takes the new answer for silence, and sends the VM on as it did before.

**Tests.** [test_retries_and_unheard_boots.py](../../../tests/boot_guard/test_retries_and_unheard_boots.py), and `test_nor_while_a_restarted_destination_has_yet_to_hear_of_the_boot` in [test_gaps_after_restarts.py](../../../tests/reporting/test_gaps_after_restarts.py).
