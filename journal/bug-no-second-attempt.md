# A VM whose source VMM has died is lost if its one attempt fails

**Open.** No cure has been tried yet.

Found by the audit. The source's agent has all memory and the state, and the destination timed out before it heard of the pause, lost its own VMM, or failed one load.

**Cause.** The source takes any ending of its attempt for the VM's, and the library remembers a failed load.

**A cure to try.** Keep the memory when the destination promises that it never ran the VM, and begin a new attempt with an empty account of what was sent. Pause only once the destination has noted that a pause may come.

**Test.** `test_an_outage_at_the_pause_costs_only_time_though_the_source_vmm_dies` and `test_a_second_vmm_can_take_a_vm_that_never_ran_in_the_first`, an expected failure.
