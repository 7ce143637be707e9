# FleetLock did not hear IPv6 where the planner's other port did

**Fixed.** An independent test found it. In a cell on IPv6 with the default `listen`, hosts reported and commands worked, but no reboot agent got an answer.

gRPC takes `0.0.0.0` for both families, and httplib only for IPv4. For that address FleetLock now listens on `::`, which hears both, and on IPv4 alone only if the kernel has no IPv6.

`test_by_default_both_of_a_planners_ports_hear_both_families` failed before the fix.
