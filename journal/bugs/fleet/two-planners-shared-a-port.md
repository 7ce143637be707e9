# Two planners on one machine shared FleetLock's port in silence

**Fixed.** An independent test found it. A second cell's planner had its own `port` and the default `fleetlock_port`. Both started, and the kernel dealt the requests out to both.

httplib sets `SO_REUSEPORT`. The planner now sets only `SO_REUSEADDR`, so the second one exits with "Address already in use".

The end of `test_both_ports_go_by_a_certificates_first_dns_name_and_are_not_shared` shows it.
