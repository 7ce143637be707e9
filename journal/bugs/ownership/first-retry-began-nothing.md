# A `retry` is accepted and begins nothing

**Open.** It was found too late for a cure to be tried. Nothing is lost, and a second `retry` works.

Found by an independent tester. The destination had lost its disk, and a second attempt had failed in the pause. The first attempt's stalled VMM then attached, and died.

**Cause,** by reading. The destination's record is then of the first attempt, and the source asks to follow the second. It is answered with the first one's ending, which uses up the operator's word.

**Test.** `test_one_retry_is_enough_after_an_earlier_attempts_vmm_has_come_and_gone` in [test_retries_and_unheard_boots.py](../../../tests/test_retries_and_unheard_boots.py) is expected to fail.
