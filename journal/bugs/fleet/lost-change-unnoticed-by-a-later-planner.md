# A lost change that showed only under a later planner went unnoticed

**Fixed.** Cost: that of [the lineage](fast-clock-loses-a-cordon.md).

Found by ourselves: our documents admitted it. The audit listed it, and said that it can be fixed.

**How it showed.** etcd and the witnesses' disks came back old, and a planner went on without a confirmed cordon. If the host
that had it returned only after another election, nothing was said.

**Cause.** Only the term that had skipped those versions knew that it had.

**Fix.** The intent keeps its lineage, so any planner knows a copy that is no ancestor, and stops the cell once for it. The
loss itself cannot be prevented, since all evidence agreed on the old intent.

**Tests.** `Witnesses.ALossThatShowsOnlyUnderALaterPlannerStopsItOnce`, `.ACopyFromManyTermsAgoStopsNothing`.
