# A true word of `explain` failed a test on a busy machine

**Fixed.** Cost: none. The test was wrong, and the programs are as they were.

Found by CI, once, under AddressSanitizer. A destination whose source had been killed named one gap more than the test listed, `blackout_steps`.

**Cause.** [That gap](../reporting/blackout-after-a-retry.md) is newer than the test. It is named if the steps that a host lacks took over 20 ms. In a trial on a busy machine they took 19 ms of a blackout of 40, by the VMMs' own clocks. With a source that was held up in its pause, the gap was named, and was true.

**Fix.** Two tests accept it only if the VMMs' clocks show that the known steps fall short of the blackout, and `status` by the 20 ms. A first draft had no margin, and a reviewer showed that a false gap would have passed it. Every other gap must be exactly as before.

**Tests.** `test_a_host_whose_peer_has_gone_keeps_its_own_half_and_says_what_is_missing` and `test_both_hosts_say_which_agent_restarted` in [test_explain.py](../../../tests/reporting/test_explain.py).

**That margin later caught a false gap,** and there the product was wrong. On crowded cores, 3 of 6 restarts of a source named `blackout_steps` although the steps covered the pause, or came within 6 ms of it. In one, the VMMs' clocks gave 135 ms, the steps 154 and `status` 202.
`status` takes word of the stop to have travelled for half a round trip, and a round trip through the tests' relay took 17 to 41 ms. It also ends only when the agent hears of the resume. `explain` now allows for both on top of its 20 ms, and the two tests are unchanged.
It knows only the source's latest round trip, so a false gap is still possible if the one at the pause was far longer. The test is `Explain.MissesNoStepsWhereOnlyTheEdgesOfTheBlackoutAreUncertain`.
