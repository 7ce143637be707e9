# A destination says `failed`, and after a `retry` says `completed`

**Fixed.** Cost: once it has heard of the pause, a destination shows `failed` or `cancelled` only after the source's farewell, usually some 0.2 s later. If the source is gone for good or has lost its disk, the migration stays open, and keeps that host out of its rollout, until an `abandon`. That says `unknown`, which pauses a rollout.

Found by an independent tester, in the fix that gave a VM [a second attempt](no-second-attempt.md), and by the check of the promises. That `failed` also invited a fresh boot of a VM that the source still had.

**Cause.** The destination ended the migration with its attempt.

**First fix.** A destination that had heard of the source VMM's death held its failure back. That left those that had not heard it, or were abandoned, or were told `cancelled` by a source whose VMM then died before the resume.

**Fix.** From the news of the pause on, the destination's ledger notes that it awaits the source's last word. It frees its memory and answers the source as before, but shows the migration as under way. The source marks an ending that it could still take back, and its farewell, which comes after the resume, is the last word. That call is refused, and so repeated, until the destination has it on disk. A shutdown does not wait for such a migration.

**The last of it: `unknown`.** We had promised that no outcome changes, and counted `unknown` as one. A `retry` to a destination that was abandoned, or whose agent and QEMU died together, broke that. Such a destination has only three other things to do with that attempt.
- Refuse it. That loses a VM that has no other host to go to.
- Take it, and go on showing `unknown`. A shutdown and a planner go by what is shown, so the host could be rebooted in postcopy, which loses the VM.
- Show it under a new id. At both hosts, that ends the old one at the source, which is what an orchestrator watches, just as the VM is about to start. At the destination alone it could work, but its history, its notes and every order go by the one id, and that is no small change.

Each is worse than what it did, so the promise was at fault, and this part is cured by a definition and not by code. Only the source ends a migration, and a destination ends attempts. `unknown` says what one host knows, so it may give way to knowledge. Its name and its exit code stay. What has to hold is that the next attempt is shown as under way, and holds up a shutdown.

One place did still take an attempt for the migration. The destination's counter of endings said `failed` and then `completed` of one id. It now counts what `status` shows. The log still has a line `migration ended` for each attempt, with that attempt's outcome.

**A bug in the first fix.** ThreadSanitizer found that `status` read its note while a lane wrote it. Both are atomic now.

**Three bugs in the second,** which an independent tester found. A source that had yet to get the VM's state called its ending final, though it keeps a state that comes late. The farewell was confirmed though the disk had failed, so a restarted destination waited for ever. And a destination said `cancelled` of a VM that the source had lost after the cancel: the farewell now says which it was, and it says `failed`.

**One more after an upgrade,** also an independent tester's. An older agent's ledger has the pause but not the wait, so a destination that was upgraded in the pause said `failed` again. It now awaits the last word unless it has heard that the source is too old to retry. If it never hears such a source again, that takes an `abandon`.

**Tests.** `test_a_destination_tells_no_ending_while_the_source_keeps_the_vm`, and [test_last_word.py](../../../tests/handover/test_last_word.py). [test_unknown_endings.py](../../../tests/reporting/test_unknown_endings.py) has `unknown` and the counter. It replaces a test which demanded `unknown` of a host that was running the VM. The chaos no longer excuses a `failed` that came before a `retry`.
