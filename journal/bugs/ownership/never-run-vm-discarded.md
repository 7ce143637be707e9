# The source discarded a whole VM that had never run at the destination

**Fixed.** Cost: one word of the ledger that the VMM writes, a flag in `Status`, and the command `take-back`.

Found by the audit. The destination's VMM hung after its load and was killed, and both hosts said `lost`. Or the destination lost power before it had heard of the handover, and only `abandon` was left.

**Cause.** Nothing recorded whether a resume had begun.

**Fix.** The library notes it in the ledger when the command comes. A destination whose VMM has gone without that note promises that the VM never ran, and the source resumes it. A VMM with an older library notes nothing, and its VM is lost as before. After a loss of power there is no proof, so it takes the operator's word. The model finds the old bug as `BUG_EVERY_DEATH_LOSES_THE_VM`, a false promise as `BUG_RESUME_IS_NOT_NOTED`, and a false word as `BUG_DESTINATION_WAS_NOT_OFF`. The simulator finds the first two.

**Test.** `test_a_vmm_that_dies_before_it_resumes_the_vm_leaves_it_at_the_source`, with `test_a_vm_whose_resume_had_begun_never_goes_back`, and the last three of tests/handover/test_take_over.py.

**Failed attempt.** An independent tester of the fixes broke the first version twice, both times with the agent of the last release.

- `take-back` ran a stale copy. The source was upgraded in postcopy, and the older agent had left no mark of having heard that the VM ran at the destination. Each agent now signs the marks with its epoch, and `take-back` is refused once one that did not has held a VM that was handed over. Such a VM can only be abandoned, even if it never ran. `test_no_vm_is_taken_back_that_an_older_agent_may_have_seen_run` shows it.
- An older source waited for ever with the VM paused, since it believes no refusal from a destination that has said that it owns the VM. It is now told that only once the resume has begun. `test_an_older_source_gets_a_vm_back_whose_vmm_died_before_it_resumed_it` shows it.

Neither changes the model: one refuses more, and the other only delays a message.

**Wrong guess.** `take-back` was at first refused for libvirt's domains, on the belief that libvirt had by then been told that the move was done or in postcopy.
But it hears of the handover only when the source has heard that the destination owns the domain, and then `take-back` is refused anyway. Until then it sees the same as when a destination refuses the domain.
`test_a_managed_vm_that_never_ran_at_its_destination_can_be_taken_back` shows the cure, and `test_a_domain_is_taken_back_from_a_host_that_lost_power_at_the_handover` does under libvirtd, with and without postcopy and `--p2p`.
