# The records of departures missed what the last release had done

**Partly fixed.** Cost: a starting agent reads one link for each VM in its history. A VM that the last release has sent away is refused only if a host says that it runs, as that release did.

Found by an independent tester of mixed releases. Either release alone was right in each case.

| how it showed | cause | fix |
| --- | --- | --- |
| A source crashed after a handover, came back upgraded, and booted a second copy | The old agent writes its link only at the end, and went by the history until then | A starting agent makes that link for an open move |
| After a rollback, a return and an upgrade, the VM's restart was refused. Or it had left again, and ran twice | The old agent removes no record, and a move that is picked up leaves another's alone | A starting agent lets each VM's latest move in the history overrule an older record |
| A boot was refused while an unrelated host was down | An old link names no move, and so counted as a departure even after the VM's return | An arrival gives it its own id, which makes it a lead |
| A fenced VM's failover needed an operator's word | A VMM that has died tells of no fence | A move that is picked up without a record is left to the fence. [The mark knows](unfenced-vm-is-recorded-as-fenced.md) whether there was one |
| A boot with the old library got in around any move | It takes its lock before its first call, and a VMM with a lock counted as one that runs already | It must also have the thread that both libraries start after that call |

The last also changes a stalled agent's verdict on such a boot. It used to give a kept copy up for it, and now refuses it, as for today's library.

**Not chosen.** Records for all departures in an old history. It has no addresses for moves that have ended, and VMs that have since been booted here would have needed another host's word. To refuse only the first call of each VMM: a VMM that runs would have waited for a search after each restart of the agent.

**A bug in the fix,** which its tester found. Each start replayed the latest arrival, and so removed a lead that a circle had since turned to that arrival's source. The VM could then boot twice. I had seen that case, and taken it for harmless. A lead is now left alone.

**What is left.** The old library tells of no fence as it boots. So it is not refused for a silent host if the old agent began the move and the VMM died in it, though the VM has no fence. That release did the same, and `test_nor_is_the_released_library_let_in_there_for_silence` is expected to fail. A tester's random runs also had a fenced VM with today's adapter taken for unfenced after such a move. By reading, the old agent tells the VMM no move's id, so the mark cannot name it. That was not reduced to a case. An agent that cannot see a VMM's threads takes it to have begun.

**Tests.** `test_nor_a_move_that_the_last_release_has_left_open` and the four after it, and `test_nor_after_a_restart_of_the_agent_whose_lead_has_been_turned`, in [test_departures.py](../../../tests/boot_guard/test_departures.py).
