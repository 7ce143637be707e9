# A move whose other host has forgotten it holds a drain until `abandon`

**Open.** No fix is possible.

Found by reading.

**How it shows.** A destination whose source is gone, or has an empty disk, keeps its part of the move. So does a source whose destination has lost its disk and rebooted. That host is not drained, and a rollout names it as held up.

**Why it stays.** A host that is gone looks like one that is cut off, and giving up would lose a VM that could still finish. One that has forgotten a move cannot say whether the VM has run there, so the copy here is either the only one or a stale one. No other host has that fact, and only an operator can weigh it.

**What was tried.** [A patch](record-waits-for-abandon.patch) has a drain abandon a postcopy whose other host reports, knows all its VMMs, and has no part in it. After a reboot of either host, that ended the remaining VMM and the move was `lost`. A drain of the destination listed no loss. So it frees the host only by destroying what is left of a VM unasked, and was dropped.

Such moves [no longer hold up other hosts' drains](drain-waits-for-a-link-that-never-frees.md).

**Tests.** `test_a_destroyed_host_is_waited_for_until_an_operator_gives_the_vm_up` and [test_last_word.py](../../../tests/handover/test_last_word.py) demand the wait, which is a promise.
