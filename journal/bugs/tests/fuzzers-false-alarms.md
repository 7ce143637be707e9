# Three alarms of the fuzzers were their own mistakes

**Fixed.** Cost: none.

Found by the audit, which ran `./dev fuzz` for longer than CI does.

**Cause.** The source's fuzzer reported holes on huge pages and kept its watch across a restart, and the proxy's had the agent say "completed" before the VM was resumed. No agent does any of these.

**Fix.** They no longer do. They also reach a manager's orders, offers and claims, patches and mismatches, and more fields of a forged ledger. No check was changed.

With offers, the check that `handle_time` names a time in the future failed: its own step could make an offer whose deadline had passed. The audit's patch called it twice, which would have eased the check.
Instead `Source::handle_time` now looks at the deadline after that step too.

**Test.** The fuzzers, and `Managed.AnOfferThatTimeBringsNamesNoDeadlineInThePast`.
