# The planner reached no Nova at an IPv6 address that has a letter

**Fixed.** An independent test found it on Debian 12. `http://[fd00::5]:5000` gave "failed: Connection", and `[::1]` worked.

We gave httplib the URL to parse. We now split it with our own `parse_host_port`, and give httplib the host and the port.
`test_any_planner_has_nova_force_complete_only_the_callers_own_moves` ends with such an address, and fails on the programs from before the fix.
