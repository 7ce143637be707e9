# A `retry` is accepted and does nothing

**Fixed.** Cost: none.

Found by ourselves, when `test_a_qemu_that_waits_runs_nothing_unasked_and_a_wrong_xml_costs_only_an_attempt` hung once.

**Cause.** A source that was just leaving a second attempt still had the operator's word for it. A lane that reconnected in those milliseconds began a third, unasked, which failed unheard. The next `retry` was told of that failure, and took it for its own.

**Fix.** A source that has left its attempt begins no other. Only its successor does, which has no word.

**Test.** `Handover.ASourceThatIsLeavingItsSecondAttemptBeginsNoThird`.
