# An agent of fa98b1fa still sent all of a drain's VMs to a host that lost them

**Fixed.** An independent test found it: with today's planner and that release's agents, a drain lost 8 of 8 VMs to a host whose VMMs crashed. The rollout that installs the new agent drains each host with the old one.

[The first fix](waiting-moves-began-regardless.md) cancels ordered moves, and that agent ignores the order.

An agent now reports that it obeys it. One that does not is ordered at most two moves at a time to one host, which is as many as it copies at once. The bound is for each destination, so two moves that are stuck keep no VM from another host. A deadline at risk lifts it.

Such an agent's link may idle while the next VMM starts. We did not measure that. Moves that it has been ordered still begin after a pause or a cordon.

`OrderedMoves.AnAgentThatCannotCancelIsOrderedOnlyTwoToOneHost` failed before the fix.
