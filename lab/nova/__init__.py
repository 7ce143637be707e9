"""A real OpenStack with two compute hosts, which follow docs/openstack.md."""
