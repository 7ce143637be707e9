# The guide to OpenStack changed nothing in a configuration from b1b81e6d

**Fixed.** An independent test found it. No cost.

**How it showed.** An upgrade keeps `agent.toml` and `planner.toml`. Those of b1b81e6d have no `#manager` or `#credential` line, so the guide's two `sed` commands did nothing, and said nothing. The planner then did not ask Nova, and by the code the agent ordered no postcopy.

**Fix.** The guide adds each table if it is missing, and writes the key under it. The commands can be repeated. `pageferry check` still does not warn of a host with Nova whose `libvirt.manager` is unset.

**Test.** [test_guide_on_old_files.py](../../../tests/fleet/test_guide_on_old_files.py) was expected to fail, and now passes.
