"""A real OpenStack with three compute hosts, which follow docs/openstack.md."""
