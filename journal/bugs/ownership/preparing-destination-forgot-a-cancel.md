# A preparing destination confirmed a cancel, and forgot it

**Fixed.** Cost: with the source out of reach, such a cancel exits with 15.

Found by the audit. With a cut link and a restart on a full or empty disk, the VM moved after a cancel had exited with 0.

**Cause.** It decided alone, in a ledger that no VMM held yet.

**Fix.** It asks the source, as in all later stages. The model finds the old bug as `BUG_PREPARING_CANCELS_ALONE`. The simulator had excused a cancel by an attempt that the source had not chosen, and no longer does.

**Test.** `test_a_preparing_destination_confirms_only_a_cancel_that_the_source_has_heard`.
