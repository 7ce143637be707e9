# `RUNS TWICE` was said of a VM that the fence had kept from that

**Fixed.** Cost: one field of the API, `paused_copy_is_stale`. A refused `take-over` needs today's agent on both hosts.

Found by two independent testers.

**How it showed.** After a wrong `take-over` or `take-back`, the fence let only one copy run. The source still said "Stop both at once". If the refused copy was abandoned, its host said `LOST` of a VM that ran on.

**Cause.** `runs_twice()` and `abandon` went by the two hosts' stages, and not by whether each copy was resumed.

**Fix.**
- A refused `take-back` [no longer ends the move](refused-take-back-loses-the-vm.md).
- A destination that owns a VM which it has never begun to resume says so, by a flag that the wire had for endings. It gives that copy up once the source runs the VM, but only between two tries to resume it. After a `take-over`, `abandon` ends it as a copy that never ran.
- A source whose copy is still paused says that this is stale. Its record keeps `runs_twice`, so no `cancel` resumes the copy, and `status` says `RUNS TWICE` if its VMM's user does.

**A hole in that fix.** Another tester found that this last case raised no alert: it was counted only as the hosts talked. `LeftPaused::catch_up` now counts it too.

**Tests.** The last three in [test_wrong_orders.py](../../../tests/fence/test_wrong_orders.py), and `TakeOver.ThatIsRefusedEndsOnTheSourcesWordOnceNoResumeIsUnderWay`.
