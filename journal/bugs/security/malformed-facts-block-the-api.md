# Malformed facts, repeated, block the agent's API

**Open.** No fix was tried, for lack of time.

Found by an independent tester. One thread of a user in `local.vmm_users` calls the socket for facts over and over, and sends 128 KiB of `[`.
`list` and `status` got no answer in 15 s, the planner called the host silent, and a drain moved nothing.

**Cause.** `FactsListener::read` parses a packet, to any depth, before it asks who is calling. Each call of the API and each report first does that for up to 1,024 waiting callers.

**A likely cure.** Ask the kernel who is calling first, and bound each user's share of the work that an answer waits for. A limit on depth alone would leave other packets that are dear to parse.

**Test.** `test_an_answer_does_not_wait_for_a_strangers_facts_to_be_parsed` is expected to fail. It queues the packets while the agent is stopped, and compares CPU time with that for as many packets of `]`, so it does not depend on the machine's speed.
