# A destination says `failed`, and after a `retry` says `completed`

**Partly fixed.** Cost: once it has heard of the pause, a destination shows `failed` or `cancelled` only after the source's farewell, usually some 0.2 s later. If the source is gone for good or has lost its disk, the migration stays open, and keeps that host out of its rollout, until an `abandon`. That says `unknown`, which pauses a rollout.

Found by an independent tester, in the fix that gave a VM [a second attempt](no-second-attempt.md), and by the check of the promises. That `failed` also invited a fresh boot of a VM that the source still had.

**Cause.** The destination ended the migration with its attempt.

**First fix.** A destination that had heard of the source VMM's death held its failure back. That left those that had not heard it, or were abandoned, or were told `cancelled` by a source whose VMM then died before the resume.

**Fix.** From the news of the pause on, the destination's ledger notes that it awaits the source's last word. It frees its memory and answers the source as before, but shows the migration as under way. The source marks an ending that it could still take back, and its farewell, which comes after the resume, is the last word. That call is refused, and so repeated, until the destination has it on disk. A shutdown does not wait for such a migration.

**What is left.** No false ending is. But `unknown` is an ending too, and a `retry` to a destination that was abandoned, or whose agent and QEMU died together, opens it again. No cure has been built, since a destination has only three other things to do with that attempt.
- Refuse it. That loses a VM that has no other host to go to.
- Take it, and go on showing `unknown`. A shutdown and a planner go by what is shown, so the host could be rebooted in postcopy, which loses the VM.
- Show it under a new id. At both hosts, that ends the old one at the source, which is what an orchestrator watches, just as the VM is about to start. At the destination alone it could work, but its history, its notes and every order go by the one id, and that is no small change.

**A bug in the first fix.** ThreadSanitizer found that `status` read its note while a lane wrote it. Both are atomic now.

**Three bugs in the second,** which an independent tester found. A source that had yet to get the VM's state called its ending final, though it keeps a state that comes late. The farewell was confirmed though the disk had failed, so a restarted destination waited for ever. And a destination said `cancelled` of a VM that the source had lost after the cancel: the farewell now says which it was, and it says `failed`.

**One more after an upgrade,** also an independent tester's. An older agent's ledger has the pause but not the wait, so a destination that was upgraded in the pause said `failed` again. It now awaits the last word unless it has heard that the source is too old to retry. If it never hears such a source again, that takes an `abandon`.

**Tests.** `test_a_destination_tells_no_ending_while_the_source_keeps_the_vm`, and [test_last_word.py](../../../tests/test_last_word.py), in which `test_an_unknown_ending_outlasts_a_retry` is expected to fail. The chaos no longer excuses a `failed` that came before a `retry`.
