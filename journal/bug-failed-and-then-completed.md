# A destination says `failed`, and after a `retry` says `completed`

**Partly fixed.** Cost: a destination that waits for another attempt shows an open migration, and needs an `abandon` of its own if the source is lost meanwhile.

Found by an independent tester, in the fix that gave a VM [a second attempt](bug-no-second-attempt.md). That `failed` also invited a fresh boot of a VM that the source still had.

**Cause.** The destination ended the migration with its attempt.

**Fix.** A source says at once that its VMM has died. A destination that has heard so keeps its failure on disk for the source, and shows the migration as under way until the source has told its ending. A later attempt shows no earlier phase and no less progress.

**What is left.** A destination that has not heard it, because the link was down or the source's VMM died last, still says `failed`, and that the source has to be asked. So does one on which an operator has closed the record, and after a cancel it says `cancelled`. Nothing changes that but an operator's `retry`, without which the VM would be lost.
It could hold back every failure after the pause until the source has spoken. That was not built: each source that lost its disk or its power after a plain failure would then leave a migration open at the destination, and that host out of its rollout.
A new id for each attempt would end the old one at the source, which is what an orchestrator watches, just as the VM is about to start.

**A bug in the fix.** ThreadSanitizer found that `status` read that note while a lane wrote it. Both are atomic now.

**Tests.** `test_a_destination_tells_no_ending_while_the_source_keeps_the_vm`, whose case `down` is expected to fail, and `test_abandon_ends_a_destinations_wait_for_another_attempt`. The chaos excuses a `failed` that came before a `retry`.
