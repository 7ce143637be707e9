# A `retry` is accepted and begins nothing

**Fixed.** Cost: one more field in a destination's record. Nothing was lost, and a second `retry` worked.

Found by an independent tester. The destination had lost its disk, and a second attempt had failed in the pause. The first attempt's stalled VMM then attached, and died.

**Cause.** The destination's record is then of the first attempt, and the source asks to follow the second. It is answered with the first one's ending, which uses up the operator's word.

**Fix.** One word allows one attempt, so the source must hear of the failure of an attempt that this word began. The destination took any attempt but the one that the source names for that. Its record now says which attempt each has followed, and a failed one that followed another, or none, is replaced.
The source cannot decide this, since it has never heard of either. A record without the field is treated as before, and so is one whose source has said its last word.

**Test.** `test_one_retry_is_enough_after_an_earlier_attempts_vmm_has_come_and_gone` in [test_retries_and_unheard_boots.py](../../../tests/boot_guard/test_retries_and_unheard_boots.py), and `Admission.ARetryIsUsedUpOnlyByAnAttemptThatWasBegunForIt`.
