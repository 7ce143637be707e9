# After a restart, an order was judged only when somebody next asked

**Partly fixed.** The wrong answers remain if the domain is shut down or moved within 200 ms of the command's exit, or while no agent runs. Cost: a thread that looks at open orders five times a second.

Found by an independent tester.

**How it showed.** The agent restarted during an ordered move, which was then aborted. A later shutdown of the domain made it `unknown`, and a later move was shown with the order's destination.

**Cause.** The first reader judged the order, by where the domain was at that moment.

**Fix.** One thread judges every order soon after its command has exited, whichever agent has started it.

**Tests.** `test_the_next_agent_judges_an_order_as_it_ends_though_nobody_asks` in [test_domain_fates.py](../../../tests/test_domain_fates.py).
