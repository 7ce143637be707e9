# A true word of `explain` failed a test on a busy machine

**Fixed.** Cost: none. The test was wrong, and the programs are as they were.

Found by CI, once, under AddressSanitizer. A destination whose source had been killed named one gap more than the test listed, `blackout_steps`.

**Cause.** [That gap](../reporting/blackout-after-a-retry.md) is newer than the test. It is named if the steps that a host lacks took over 20 ms. In a trial on a busy machine they took 19 ms of a blackout of 40, by the VMMs' own clocks. With a source that was held up in its pause, the gap was named, and was true.

**Fix.** Two tests accept it only if the VMMs' clocks show that the known steps fall short of the blackout, and `status` by the 20 ms. A first draft had no margin, and a reviewer showed that a false gap would have passed it. Every other gap must be exactly as before.

**Tests.** `test_a_host_whose_peer_has_gone_keeps_its_own_half_and_says_what_is_missing` and `test_both_hosts_say_which_agent_restarted` in [test_explain.py](../../../tests/test_explain.py).
