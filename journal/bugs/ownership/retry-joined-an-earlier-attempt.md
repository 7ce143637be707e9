# A `retry` ran a stale copy in the stalled VMM of an earlier attempt

**Fixed.** Cost: none.

Found by an independent tester, who also wrote the cure. The first attempt's VMM stalled, and the destination's agent returned on an empty disk. A second attempt failed in the pause, and the VM was booted there, which that host recorded. Once the first VMM went on, a `retry` resumed the old copy in it.

**Cause.** That VMM revived its attempt, and the source's call joined it before the agent had looked for a boot. Its ledger, being from before the pause, also took back the note of the boot.

**Fix.** A `retry` joins no earlier attempt after a boot, and only the ledger of the noted attempt takes a boot back.

A reviewer then showed that one more restart undid this: the revived attempt had become the noted one. Its ledger now keeps that another attempt has paused the VM. Another could not break that.

**Test.** `test_the_vmm_of_an_earlier_attempt_takes_no_boot_back` in [test_retries_and_unheard_boots.py](../../../tests/boot_guard/test_retries_and_unheard_boots.py).
