# A fault was left on a stuck bulk lane beside idle urgent lanes

**Fixed.** Cost: on a slow path, bulk that a vCPU waits for is sent once more whenever the urgent lanes are idle, also beyond the budget for copies.

`test_faults_on_every_queue_are_served_while_bulk_is_held` hung twice in some 1,500 runs, at a load near 200. One log was kept: all lanes were up, and the vCPUs asked for nothing more.
The test's relay lets heartbeats pass while it holds cargo. A real lane that delivers nothing also falls silent, so there the wait ends after `link.silence`, or when a slow lane has delivered.

**Cause.** [The earlier cure](spent-budget-left-a-fault-on-a-stuck-lane.md) pardons only a flight that a later large frame has overtaken. This order of events got past it:
1. The urgent lanes are late, and copies of the awaited page spend the budget.
2. A bulk lane takes the next page, after the last large urgent frame has left. Lanes that connect late make that likely.
3. The first copy arrives. It has been taken back, so it pays no debt. The vCPU goes on, and faults on the page that bulk holds.
4. Nothing is sent any more but zeros, whose frames are small. So nothing overtakes that flight, and nothing pays.

**Fix.** While an urgent lane is up and none has anything in flight, `Flights::rescue_overdue` takes one awaited flight back whatever `Resends` says.
That copy goes on an urgent lane, where the limits hold again, so [a slow chunk still arrives](slow-chunk-never-arrives.md). The pardon still serves while no urgent lane is up.

**Evidence.** With real agents: one or two urgent lanes, a vCPU that reads 16 huge pages in order, all cargo held, and bulk lanes let in 0.5 s apart. Then only bulk stayed held.

| the source | runs | pages that the vCPU got to |
| --- | --- | --- |
| b1b81e6d | 6 | 2 each time |
| today's, before | 4 | 2 each time |
| with the fix | 6 | all 16 |

The destination's age made no difference. A model of the test around a `Sender`, with random delays, hung in 1 of 2,000 seeds before and in none after.
The two failures left no state behind, so that they had this cause is an inference.

**Wrong guesses.**
- Holding all cargo for seconds shows nothing while the lanes are up from the start. They are all overdue at once, and take no more.
- The limit of twelve copies looked like the main cause: the first model hung in 81 of 2,000 seeds, mostly by it. But that model counted only the latest copy, and the destination takes whichever comes first.
- A lost wake in `FaultRelay`. Its thread clears the page's mark before it places the page, so a fault that was dropped as a twin is always woken.

**A flaw of the test itself.** After precopy a clean huge page arrives unasked, as 1 of 192 did. Four clean pages on one queue would hang the test, so it now lets the guest write all over first.

**Test.** `StuckBulk.HoldsUpNoFaultThoughItsOwnCopiesHaveSpentTheBudget`.
