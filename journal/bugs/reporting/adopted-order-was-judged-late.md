# After a restart, an order was judged only when somebody next asked

**Fixed.** If the domain goes while no agent runs, the order is `unknown`, which is true. Cost: a thread that looks at open orders five times a second.

Found by an independent tester.

**How it showed.** The agent restarted during an ordered move, which was then aborted. A later shutdown of the domain made it `unknown`, and a later move was shown with the order's destination.

**Cause.** The first reader judged the order, by where the domain was at that moment.

**Fix.** One thread judges every order soon after its command has exited, whichever agent has started it.

That alone left both wrong answers within 200 ms of the exit, and the tester's cases still failed. So the verdict no longer rests on being quick.
An agent knows of all of an adopted order's tries once that domain's QEMU has told it of them. And the command's shell notes when it has failed: a move that begins after that, and after the order's own try has ended, is somebody else's.

**Tests.** `test_the_next_agent_judges_an_order_as_it_ends_though_nobody_asks` and `test_an_adopted_order_is_not_judged_by_what_follows_its_command` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
