# `cancel VM` was answered from an earlier move's record

**Fixed.** Cost: the name of an ended move is refused while an unknown VMM lives that has not attached. At a destination, a repeated cancel needs the id.

Found by the audit, and at a destination by an independent tester of the operator's commands. It said "stays at the source", and the VM moved: after a restart with an old or full disk, after the clock was set back, and at a destination that the new move had not reached.

**Cause.** A name was looked up on the disk, by the wall clock.

**Fix.** Migrations are numbered, in the history and the ledger. A name waits until the kernel says that no VMM is left that could know better. A destination never confirms a cancel by name from its history.

**Test.** `test_a_restarted_agent_does_not_answer_from_an_earlier_move`, `test_a_name_stands_for_the_latest_move_though_the_clock_was_set_back`, `test_a_destination_does_not_answer_a_cancel_from_an_earlier_move`.

**Failed attempt.** The first version put a record without a number before all others. An independent tester of the fixes went back to the last release for one move, and after the next upgrade `cancel` said "stays at the source" of a VM that had moved. Such a record now takes its place by the time at which it began, which is all that the older agent leaves. `History.PlacesTheMoveOfAnAgentThatGivesNoNumbersByItsTime` shows it.
