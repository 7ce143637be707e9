# An aborted move set a paused domain running

**Fixed.** Cost: none.

Found by an independent tester of the connectors.

**How it showed.** The source's agent was stalled through `migrate-postcopy` and `domjobabort`, and the domain was then paused. When the agent woke, it ran.

**Cause.** The adapter refused the late pause before it had noted that there was nothing to undo, so the resume that follows every pause gave `cont`.

**Fix.** A refused pause notes that.

**Test.** `test_a_domain_that_is_paused_after_an_abort_stays_so`.

**Wrong guess.** The first case paused the domain before the abort. libvirt then resumes it by itself.
