# An `uncordon` that was late ended a later, confirmed drain

**Fixed.** Cost: each order takes one more round trip, by the new call `GetTicket`. An older command sends no ticket, and is obeyed as before.

Found by the audit.

**How it showed.** The network held `uncordon a` up, and the command gave up. It was repeated, and then `drain a` succeeded.
The first request arrived, and the host was back in service.

**Cause.** A planner carried out an order whatever its age.

**Fix.** Each order bears a ticket that the planner gave just before. It is void after 5 s, under another planner, or once
another order about the same host or the rollout has been taken.

**Tests.** `test_an_old_uncordon_that_comes_late_ends_no_later_drain`,
`Drain.AnOrderIsVoidOnceItIsOvertakenOrOldOrItsPlannerHasGone`.

**Not chosen.** The intent's version would not do as the ticket: an order that changes nothing, such as a second `drain`,
leaves it as it is.
