# The guide to OpenStack changes nothing in a configuration from b1b81e6d

**Open.** No fix has been tried.

Found by an independent test.

**How it shows.** An upgrade keeps `agent.toml` and `planner.toml`. Those of b1b81e6d have no `#manager` or `#credential` line, so the guide's two `sed` commands do nothing, and say nothing. The planner then does not ask Nova, and by the code the agent orders no postcopy. `pageferry check` finds no problem.

**A fix to try.** Have the guide add each key where its commented line is missing, and have `check` warn of a host with Nova whose `libvirt.manager` is unset.

**Test.** [test_guide_on_old_files.py](../../../tests/fleet/test_guide_on_old_files.py) is expected to fail.
