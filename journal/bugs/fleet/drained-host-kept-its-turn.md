# A host that an operator had drained kept its turn, and was rebooted

**Fixed.** An independent test found it. An operator ran `drain` on a host in its turn, to repair it. The packaged reboot agent still patched and rebooted that host, in this rollout or the next.

`cordon` cleared the turn, and `drain`, which also cordons, did not. The planner's test for the packaged agent looked at the turn alone, and only as the request came in.

`drain` now clears the turn, and takes back a grant that rests on it and that the reboot agent has not heard of. `/v1/rollout/pre-reboot` is refused to a cordoned host that has not been told yes.
That also covers a turn that an older planner has stored, and it is tested again while the request waits. A host whose patch has begun still reboots. A host that is drained and then uncordoned waits for a new turn.

`Rollout.ADrainTakesATurnBack` and the two tests after it failed before the fix.
