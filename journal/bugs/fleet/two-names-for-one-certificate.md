# The planner's two ports gave a host different names

**Fixed.** An independent test found it with a site's certificates, whose alternative names began with a URI or an e-mail address. `hosts` listed that, and FleetLock answered "its agent is not reporting" for ever. With one e-mail address first in all of them, all hosts were one.

The port for agents took gRPC's first name of any kind. Both now take the first DNS name or address. A cell that has stored such a name keeps it as a silent host, until `uncordon --forget`.

`test_both_ports_go_by_a_certificates_first_dns_name_and_are_not_shared` failed before the fix.
