# One shortage at the destination refused every later retry

**Fixed.** Cost: a hello of a `retry` that comes late may use up a waiting VMM.

Found by an independent tester. A `retry` met a destination that was short of descriptors. Every later one was refused in the same words, until that agent restarted.

**Cause.** A refusal is remembered by the migration's id, for hellos that are still on their way, and a `retry` keeps the id.

**Fix.** A hello that follows an attempt is judged afresh.

**Test.** `test_a_retry_works_once_the_destinations_shortage_is_over`.
