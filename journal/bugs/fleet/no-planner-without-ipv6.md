# On Debian 13, a planner did not start on a kernel without IPv6

**Fixed.** An independent test found it. It came with [the fix for IPv6](fleetlock-was-deaf-on-ipv6.md), and was in no release.

With the default `listen`, FleetLock tried `::` and then `0.0.0.0`. Debian 12's httplib allows that. Debian 13's, 0.18.7, decommissions a server whose bind has failed, so the second bind failed too.

The planner now asks the kernel for an IPv6 socket first, and binds once.

No test in the project shows it, since it takes Debian 13's httplib. The finder's case, on a planner linked with that version and with IPv6 sockets refused, passes with the fix.
