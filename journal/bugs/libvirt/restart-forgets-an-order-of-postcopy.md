# A restart of the agent forgot an accepted `postcopy` of a domain

**Fixed.** Cost: an empty file beside the sockets until the move has ended. The order is refused if that cannot be made.

Found by reading, and shown by an independent tester. `pageferry postcopy` exited with 0 while `libvirt.postcopy_command` waited for its manager. The agent restarted. Precopy crawled on, and `status` had no word of the order.

**Cause.** `PostcopyOrders` kept the order only in memory, and an agent that stops kills the command.

**Fix.** The file, which is named after the move, is the only record of the order. It outlasts the agent, and means nothing for any other move.

**Test.** `test_an_accepted_order_of_postcopy_outlasts_a_restart`.
