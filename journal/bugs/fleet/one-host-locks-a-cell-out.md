# One host could lock every host out of its cell

**Fixed.** Cost: `fleet.rack` and a rollout's name have at most 253 letters. A planner takes messages of 3 MiB, and no longer of 1.

Found by the audit.

**How it showed.** A host reported a rack of 600,000 letters. The next rollout put that into the intent twice, and from then
on no host's first report, which carries its copy, fitted the planner's limit.

**Cause.** Reports were taken unchecked, and parts of them were stored. Their lists were unbounded too, and the planner's
work is quadratic in some.

**Fix.** The planner hangs up on a report whose names, texts or lists are beyond fixed bounds. Its limit on messages is twice
what etcd stores by default.

**Tests.** `test_a_host_cannot_swell_the_intent_that_all_others_have_to_carry`,
`Report.IsRefusedIfANameOrAListIsBeyondAllBounds`.

**What stays.** A host can [put off another's reboot](../security/hostile-host-puts-off-a-reboot.md).
