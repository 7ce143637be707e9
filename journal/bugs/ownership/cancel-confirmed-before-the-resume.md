# A `cancel` is confirmed, and a `retry` then moves the VM after all

**Fixed.** Cost: `pageferry cancel` of a paused move, or at a destination, waits up to 3 s for the outcome, and otherwise exits with 15. So does the API's `Cancel`, whose request has a new field.

Found by an independent tester of the handover. A paused move is cancelled, at either host, which exits with 0 and says that the VM stays at the source. The source's VMM dies before it has resumed the VM. The source keeps it, and an operator's `retry` completes the same migration. Nothing is lost, and `status` shows no ending meanwhile.

**Cause.** The answer goes out once the source has decided, not once the VM runs again.

**Fix.** The command confirms such a cancel only once the migration has the outcome `cancelled`, which either host shows only after the resume.

The API's `Cancel` at first still answered at the decision. It now waits in the same way, and otherwise ends with `DEADLINE_EXCEEDED`. A caller that follows the outcome itself can set `no_wait`, and is then promised nothing. The command does, since it has to wait for older agents anyway, and so do the tests that cancel a move whose VMM they hold.

The check of the promises found the same in a refusal: "the migration has already failed", of one that a `retry` then completed. Until the resume, it now says so only of the attempt.

**Not chosen.** Having `retry` honour the cancel. The VM then has no VMM at the source, so that would lose its only copy.

**Tests.** `test_a_cancel_is_not_confirmed_while_a_retry_could_undo_it` and the next three, in [test_last_word.py](../../../tests/handover/test_last_word.py), and `Api.TheCancelOfAPausedVmIsAnsweredByItsOutcome`.
