# One QEMU's command line makes the planner hang up on its host

**Open.** No fix was tried, for lack of time.

Found by an independent tester. A domain with an odd name goes by the word after `-uuid`, which its QEMU can rewrite. With 256 bytes there, the planner refuses every report. The host is silent, and none of its VMs can be drained.

**Cause.** The agent's `read_command_line` allows 2,048 bytes, and the planner's `check_bounds` 255.

**A likely cure.** Take that word only if it is a UUID, and report the domain under a name of the agent's own otherwise.

**Test.** `test_a_long_uuid_does_not_silence_a_host` is expected to fail.
