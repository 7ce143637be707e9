# A launch kept other hosts out long after a cancel that was not heard

**Fixed.** Cost: a source that is silent for longer than `migration.peer_timeout` after its destination's restart no longer has its launch kept for it.

Found by an independent tester, in [the cure for a launched VMM that another host could fill](../security/another-host-could-fill-a-launched-vmm.md).

**How it showed.** The destination's agent died as it launched a VMM, and the source cancelled meanwhile. For all of `launcher.timeout` after the restart, which may be an hour, that VM was refused from any other host as being "on its way there".

**Cause.** The agent waited for the source for as long as the launch might bring a VMM.

**Fix.** It waits only for `migration.peer_timeout`, as for any silent source, counted from when sources should have called again. Until then it cannot tell a cancel from a slow source. The refusal says so, and when to try again.

**Test.** `test_a_launch_whose_cancel_was_not_heard_lapses_as_a_silent_source_does`.
