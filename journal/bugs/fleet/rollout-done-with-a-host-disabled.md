# A rollout ended with 0 while Nova had a host disabled

**Fixed.** An independent test found it. Nova's API went down as the last host returned, and the planner failed over. The new one had heard nothing from Nova, and took that for "no host is disabled".

A rollout now ends only once Nova has answered for each host in service, and has none of them disabled for us. The hosts that it waits for are named as held up.
Two more triggers had the same cause: Nova lists the services of a cell that is down as `UNKNOWN`, which we took for enabled, and a host whose agent fell silent just after its return was not waited for.

The three tests of `AtTheEndOfARollout` show them.
