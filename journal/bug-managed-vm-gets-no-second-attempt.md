# A VM that has a manager gets no second attempt

**Open.** No cure has been tried yet.

Found by the audit, as part of [a wider bug](bug-no-second-attempt.md). The source's VMM dies after the pause, and the destination's dies too or cannot load the VM. The source has all of it, and discards it.

**Cause.** Only a VMM with the migration's ticket can take the VM, and libvirt starts one only for a domain that runs at the source.

**Test.** `test_a_vm_that_has_lost_its_manager_gets_another_attempt`, an expected failure.
