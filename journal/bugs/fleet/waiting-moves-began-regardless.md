# Moves that only waited for their turn began after a loss, a cordon or a pause

**Fixed.** Two independent tests found it. A drain lost 8 of 8 VMs to a host whose VMMs crashed, though five had sent nothing when the first loss was known. After a pause for `STALE MEMORY`, three more VMs moved and got stale memory too.

A planner orders up to 8 moves, and an agent copies two at a time. The planner took an order for a move that had begun, and never looked at it again.

The planner now cancels its own moves that have sent nothing, once their source is no longer to be emptied or their destination is cordoned. After a loss it also cancels those in precopy to that host, since the agent gives the next move its turn before the planner hears of the loss.
The command answers once the agents have taken those orders. A cancelled move is no failure. A move's claim says whether a planner ordered it, so a later planner calls it off too, and leaves an operator's own alone.

We did not order only two at a time: each next move would then start its VMM while the link is idle, and a drain of small VMs would be slower. We did not measure that.
An agent of fa98b1fa ignores the order, and so [is ordered fewer moves](older-agent-sent-all-to-a-crashing-host.md). A move that gets its turn while the order is on its way is cancelled too, unless it has been handed over by then.

`src/fleet/call_off_test.cc` and `tests/fleet/test_waiting_moves.py` show it.
