# A guest that powers off in postcopy is called lost

**Open.** No cure was tried yet.

Found by reading, and shown by an independent tester. The guest turns itself off at the destination, and QEMU exits with 0. Both hosts say "LOST", and the runbook then has an operator boot a VM that its tenant turned off.

**Cause.** Only a source's ledger takes the note of a shutdown, and only [before the pause](power-off-in-precopy-was-called-lost.md). `handle_vmm_gone`, in both halves of `src/core/handover`, takes any later exit for a death.

**What is left to try.** The destination's VMM can note it too, and the move can end as completed, with a remark. The source has to hear of that in a way that the last release understands.

**Test.** `test_a_power_off_in_postcopy_is_no_loss` is expected to fail.
