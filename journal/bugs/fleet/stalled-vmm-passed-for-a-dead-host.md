# A destination whose VMM was stalled passed for one that had rebooted

**Fixed.** Cost: `abandon` and `take-back` at the source are refused until that VMM has been continued or ended. If the destination has lost its record, that goes for any VMM there that has not attached. An older agent at either end behaves as before.

Found by an independent tester. The destination's agent restarted while its VMM was stopped, and answered every call. After 5 s the source accepted `abandon`, which lost a healthy VM, and `take-back`, which ran it twice.

**Cause.** The agent said only that it had no record, as it does after a reboot, and the source counted that as silence.

**Fix.** While such a VMM lives, the refusal says so, and the source counts the silence from the last one.

**Failed attempt.** At first it went by the VMM that the disk names. An independent tester gave it an old disk, which named that of an earlier attempt.

**Tests.** `test_no_vm_is_given_up_while_its_destination_answers_and_its_vmm_lives` and `test_abandon_is_refused_though_the_destinations_disk_knows_only_the_first_vmm`. Two older tests had used this bug to get a late attempt, and now give their `take-back` while the agent is down.

**A bug in the fix.** ThreadSanitizer found, in four cases of test_crashes.py, that a peer's call read the list of former sockets while the agent's start was setting it. The list now has a lock, and until it is set any VMM may yet return.
