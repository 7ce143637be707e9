# Reloading a planner's key early in its term stopped a sound cell

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** The key was renewed in the roll call. The hosts called again, and the cell said that changes may have been
lost until `accept-intent`.

**Cause.** The planner dropped its old key, so no witness could show a copy.

**Fix.** Until it trusts its intent, a copy under its former key counts as a witness's word that it has nothing newer.
Nothing in such a copy is used, and the host is given a new one.

**Tests.** `test_a_planners_key_may_be_renewed_while_it_calls_the_roll`.
