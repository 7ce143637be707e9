# Malformed facts, repeated, block the agent's API

**Fixed.** Cost: facts may have at most 512 keys, values and brackets. Today's have at most 155.

Found by an independent tester. One thread of a user in `local.vmm_users` calls the socket for facts over and over, and sends 128 KiB of `[`.
`list` and `status` got no answer in 15 s, the planner called the host silent, and a drain moved nothing.

**Cause.** `FactsListener::read` parses a packet, to any depth, before it asks who is calling. Each call of the API and each report first does that for up to 1,024 waiting callers.

**Fix.** The listener first finds out which processes are VMMs, once for each round, and hangs up on any other unread. Of a VMM's waiting calls it reads only the latest, and of a connection only what was queued as it began.
So one process costs at most two parses in a round, and a parse stops at 512 tokens. The rule on callers who have yet to speak has gone, since a stranger now keeps no connection.

**Not chosen.** A limit on depth alone would leave other packets that are dear to parse. Asking who calls, alone, would leave the same flood to a true VMM.

**What a flood still does.** Each round hangs up on as many as 1,024 callers, and a QEMU that finds the backlog full calls again.

**Tests.** `test_an_answer_does_not_wait_for_a_flood_of_facts_to_be_parsed`, for a stranger and for a domain's QEMU. It queues the packets while the agent is stopped, and compares CPU time with that for as many packets of `]`, so it does not depend on the machine's speed. `FactsListening.BoundsAllThatIsTold`.
