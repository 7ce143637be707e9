# A lock with a long queue was taken for free

**Fixed.** Cost: a VMM with huge pages attaches 5 ms later.

Found by CI. The case `before` of `test_a_vmm_that_keeps_its_huge_pages_locked_as_it_attaches_stops_nobody_else` failed in a whole run, and then in 1 of 25 runs alone: the agent stood still until the VMM was killed.

**Cause.** [The look at a file's lock](../security/attaching-vmm-froze-the-agent.md) believed any one of five tries that took under 20 ms. We had thought the lock fair, but the kernel lets a newcomer take it before the next in the queue has woken. Beside a thousand busy threads, 131 of 400 newcomers had it that soon. The `mmap` that followed was not always so lucky.
Our first guess, that the lock had been free for a moment, was wrong.

**Fix.** It takes six quick looks in a row, a millisecond apart. None of those 131 was quick a second time.

**Test.** `test_a_lock_that_is_had_only_by_jumping_its_queue_is_not_taken_for_free`. The case that first showed it is unchanged, and passed 25 of 25 runs.
