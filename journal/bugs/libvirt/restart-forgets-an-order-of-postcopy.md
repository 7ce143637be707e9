# A restart of the agent forgets an accepted `postcopy` of a domain

**Open.** No cure was tried yet.

Found by reading, and shown by an independent tester. `pageferry postcopy` exits with 0 while `libvirt.postcopy_command` waits for its manager. The agent restarts. Precopy crawls on, and `status` has no word of the order.

**Cause.** `PostcopyOrders` keeps the order only in memory, and an agent that stops kills the command.

**What is left to try.** Keep the order with the move, where the next agent finds it, and let it lapse with that move.

**Test.** `test_an_accepted_order_of_postcopy_outlasts_a_restart` is expected to fail.
