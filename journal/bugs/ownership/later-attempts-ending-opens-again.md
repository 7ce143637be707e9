# The ending of a later attempt than the disk's was open again after the agent's restart

**Fixed.** Cost: such an ending lacks its reason and its blackout, and its other times are those of the earlier attempt.

Found by an independent tester, and twice by the check of the promises, last in episode 169601573 of `widows`. No VM was harmed.

**How it showed.** A move completed at its second attempt, and that VMM exited later. The destination's agent restarted on a full or old disk, which had only the first attempt, and showed the move as waiting for its source.

**Cause.** [The note beside the sockets](unsaved-ending-opens-again.md) had the ending, but was used only for the attempt that the disk had. And any change to the earlier record replaced it.

**Fix.** An ending that no attempt can follow is shown in the place of one that never took the VM. That is `completed`, `lost`, or one that the source has confirmed. Such an attempt no longer replaces it in the note. The record stays as it is, so no VM is resumed or discarded on the note's word.

**Limits.** A reboot takes the note, which belongs to [that bug](unsaved-ending-opens-again.md). While the earlier attempt's own VMM lives and its attempt is under way, that attempt is what is shown.

**Tests.** `test_an_arrival_at_the_second_attempt_that_a_full_disk_has_missed_outlasts_the_agent` and `test_a_second_attempts_ending_outlasts_a_disk_that_has_only_the_first` in [test_endings_agree.py](../../../tests/reporting/test_endings_agree.py), and `History.AChangeToAnEarlierAttemptLeavesTheNotedEndingOfALaterOne`.
