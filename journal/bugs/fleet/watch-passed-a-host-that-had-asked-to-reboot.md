# A watch succeeded for a rollout that lacked a host which was not cordoned

**Fixed.** Cost: `HostStatus` has a new field, `cordoned`. With an older planner the watch still goes by the state.

Found by an independent tester of the operator's tools. A rollout had ended without a cordoned host. Once that was uncordoned and its reboot agent had asked for a reboot, `rollout status --watch` exited with 0, though the host was not patched and still ran its VMs.

**Cause.** The watch looked only for hosts that are `ready`. This one was `draining`, as it is in an operator's drain.

**Fix.** The planner says whether a host is cordoned, and the watch goes by that.

**Test.** `test_a_watch_fails_for_a_host_that_was_left_out_though_it_has_asked_to_reboot` in [test_fleet_answers.py](../../../tests/fleet/test_fleet_answers.py).
