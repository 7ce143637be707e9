# A VM whose source VMM has died is lost if its one attempt fails

**Fixed.** Cost: one more round trip before the pause, in which the VM still runs and writes. A second attempt waits for an operator, and sends all memory again. There is a new command, `retry`. Version 8 of the wire has four more flags and one more field.

Found by the audit. The source's agent had all memory and the state, and the destination timed out before it heard of the pause, lost its own VMM, or failed one load.

**Cause.** The source took any ending of its attempt for the VM's, and the library remembers a failed load.

**Fix.** The source pauses only once the destination has noted that it will. If the destination promises that it never ran the VM, a source without a VMM leaves that attempt, in one step of its ledger,
and a new `Source` keeps the VM until an operator says `retry` or `abandon`. A VMM that cannot load the VM makes way once there is another. `take-back` leaves an attempt whose destination has rebooted.

**Two failed attempts.** At first the source looked for another VMM by itself, for ever. An independent tester booted the VM afresh meanwhile, and it ran twice once the search took a VMM that was meant for the new one. That never landed.
The first cure was to look for a VM of that name on both hosts. That stays, but neither can know of a boot on a third, and a VM without any VMM invites one. So each attempt takes an operator's word, which a failure, a silence or a restart uses up.
That look had a bug of its own, which a tester found after it had landed: a VMM that the VM had left long before passed for a fresh boot when it attached again, and the only copy was given up. Now only one that runs counts, or a later migration.

**Not chosen.** Loading again in the same VMM: a load that failed may have written to memory.

**Since then.** [A VM that has a manager](../libvirt/managed-vm-gets-no-second-attempt.md) gets another attempt too, and a kept VM can go to [another host](kept-vm-has-one-destination.md). The bugs that `retry` brought have their own pages. Still open are [an ending that changes](failed-and-then-completed.md), [a `cancel` that is undone](cancel-confirmed-before-the-resume.md), [an unseen boot](retry-missed-a-boot.md), [a `take-over` at a host that was left](former-destination-takes-over.md) and [progress that falls](../reporting/progress-falls-on-a-retry.md).

**Tests.** `test_an_outage_at_the_pause_costs_only_time_though_the_source_vmm_dies`, `test_a_second_vmm_can_take_a_vm_that_never_ran_in_the_first` and [test_second_attempt.py](../../../tests/handover/test_second_attempt.py).
The simulator's `orphans` find the planted `no_second_attempt`, `attempt_begins_unasked`, `attempt_after_the_vm_has_run` and `first_attempts_blocks_count`, and the model `BUG_NO_SECOND_ATTEMPT`, `BUG_ATTEMPT_BEGINS_UNASKED` and `BUG_A_LOST_VM_BEGINS_AGAIN`.
