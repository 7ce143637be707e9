# A blackout was shown without the time that the resume took

**Fixed.** Cost: a destination gives no figure for a VM that stays, nor does a source whose agent has missed the resume, and the source's total for such a move includes the resume. Beside a released destination the source may only say "at least".

Found by an independent tester, who tried to break [an earlier fix](blackout-short-after-a-crash.md). Only figures are wrong.

**How it showed.** A VMM took 2 s to resume the VM. After a cancel, the source showed a blackout of 24 ms. After a handover it showed 38 ms, and the destination the whole.

**Causes.** The blackout of a VM that stays ended with the migration, and the source resumes it only after that. For one that moves, the source takes the word that the destination owns the VM for the resume.

**Fix.** The source notes when its VMM answers the resume, and the ledger keeps that. A destination cannot know that time, and says so.

**What was tried for the rest.** The destination put the time since its resume into each `Status` that tells of the completion, and the source went by such notes alone. That passed the test below. But the source's figure then includes however long the notes were under way. On a busy host that was over the 20 ms that `explain` allows, so it reported lost steps where there were none, and two tests of `test_explain.py` failed. A wider allowance would hide steps that are lost. We undid it.

Sending how long the resume took needs no common clock. That was thought through, and not built. The source would add it to the time at which it heard of the handover, so its figure would be too long by that word's way back. Now the missing resume offsets some of that. `explain` holds the figure against the steps, so a busy host would again see steps reported as lost. It would need the figure without the resume too, as a second field of the status and a second mark in the ledger.

**The fix for a VM that moves.** Both tries kept two figures, and then had to reconcile them. A third was in `explain`, which began at the order to pause: one move had 689 ms in `status` and 948 ms there, since QEMU took the rest to get ready while its guest ran. A fourth was in the report.
Now the destination owns the figure. It sees the resume, and dates the stop by the source's notes, less half of the link's round trip. It puts the length, and not a time, into its notes and into each `Status` that tells of the ending, so how long those are under way does not matter.
The source shows that, and until then the time up to the handover with "at least". `explain` fits its steps to the figure of `status`, and lists `vmm_prepare` apart.

We meant to bring the figure in the debrief. But that comes after the ending, when `migrate` has printed its last status, the metric has been counted and the history written.
`explain` still goes by its steps where they exceed the figure by over 20 ms, as they do in a record of the last release.

**What else is left,** by reading. The figure of a VM that stays still ends with the migration if the resume fails.

**What the fix brought.** Another tester killed the agent before the VMM's answer. The next agent timed its own, repeated resume, and gave 4,272 ms for a pause of 88. Before the fix it gave 45, which was wrong too. The VMM tells the time of its resume only to the agent that asked. So an agent that finds a resume begun in the ledger, or the move called off by a manager, and no time for it, now says that the figure is not known. The manager's case is by reading, and has no test.
`test_a_blackout_does_not_count_the_time_that_a_vm_ran_without_its_agent` and the test after it, in [test_gaps_after_restarts.py](../../../tests/reporting/test_gaps_after_restarts.py), show it.

**Tests.** [test_whole_blackouts.py](../../../tests/reporting/test_whole_blackouts.py).
