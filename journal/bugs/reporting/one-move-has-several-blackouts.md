# One move has several blackouts

**Fixed.** Cost: the handover's notes are copied once more.

Found by an independent tester.

| when | figures | cause |
| --- | --- | --- |
| A cancel in the pause, before the state has arrived | The source says 2,027 ms. The destination says 18, in place of "not known here" | `write_times` counts the VM as paused only once the state has come |
| The source's agent restarts in the pause, before it has saved its steps | `status` says 1,194 ms, and `explain` 1,767 | The next agent offers the state anew. `offset_between` aligns the clocks as if the load had followed that offer, and `length_of` then drops the true figure as too short |

In 170 of 3,348 completed moves the two hosts also differed by over 0.5 ms, even without a fault. On crowded cores 103 of 360 differed, and the destination's was always the shorter: shorter than the time up to the handover, which the source has seen. It works the stop out from notes, and a late one could replace that of the handover before it was read. That one is now kept.

That cure's own test then failed twice, so there was more. A note that came after the destination's ending could still change its figure, which is now settled there. One move in 600 differed after that. Two causes were found by reading, and cured together: a source cut the figure off at its own end, and could read an older note last. Then none of 960 differed.

A source also gave a whole figure for a domain that stayed after its offer, though libvirt starts that only later, or never. It now says `at least`.

**Fix.** A destination that has heard of the stop counts the VM as paused, and so says that it lacks the resume. After a restart the steps are laid out by a guess, so `explain` fits them to the figure of `status`, and never lets them overrule it.

**Tests.** `test_both_hosts_give_one_figure`, `Notes.ThatOfTheHandoverCountsThoughALateOneFollowsAtOnce`, `test_a_domain_that_libvirt_has_yet_to_start_again_gets_no_short_figure`, `test_a_destination_gives_no_other_blackout_for_a_vm_that_stayed` and `test_explain_has_the_blackout_of_status_after_a_restart_in_the_pause`.
