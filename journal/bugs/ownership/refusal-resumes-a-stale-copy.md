# A source resumed its copy of a VM that had been booted afresh since the handover

**Fixed.** Cost: such a source stays paused until an operator says `abandon`, or `take-back` if the destination only ran another VM of that name. A destination's refusal begins with words that say so, which an older source ignores.

Found by an independent tester of [the notices](stale-copy-runs-after-a-later-run.md). The source had handed the VM over, the link was cut, and the destination's VMM died before it had resumed the VM. Someone booted the VM afresh, on either host, or elsewhere and moved it to the source. A `take-back` was refused as stale. But when the link came back, the destination said that it had never run the VM, and the source resumed the old copy by itself.

**Cause.** The source read its note only once its VMM had died. And the destination's refusal spoke for its own copy, though it knew of the other run.

**Fix.** After the handover, a source takes no refusal if it has the note, or if the destination says that the VM has run there since. Its status says why.

**Not chosen.** Ending the copy at once. The proof is only a name, and the memory cannot be had again.

**A gap in the fix,** which the same tester found: a destination that had been abandoned before the boot did not say so.

**Out of its reach.** [A boot that neither host sees](retry-missed-a-boot.md). And a source that has not handed the VM over resumes it whatever the destination runs: it owns the VM, and would do so anyway when the pause times out.

**Tests.** `test_a_refusal_resumes_no_copy_of_a_vm_that_has_run_since_the_handover` and the next, in [test_stale_copies.py](../../../tests/boot_guard/test_stale_copies.py).
