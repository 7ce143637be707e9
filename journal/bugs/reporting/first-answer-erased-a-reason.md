# The destination's first answer could erase why a move had failed

**Fixed.** Cost: none.

Found by CI under ThreadSanitizer, in the cure that brought [the second attempt](../ownership/no-second-attempt.md). Both hosts said `failed`, with no reason.

**Cause.** A source that takes up an attempt forgets why the last one failed. It did so for the first attempt too, even if the migration had ended before that answered.

**Fix.** It forgets only between attempts.

**Test.** `test_an_older_agents_ledger_goes_on_but_begins_nothing`, which meets that race only by chance. Nobody else has tried to break this fix.
