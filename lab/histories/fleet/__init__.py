"""The history of a cell: planners, etcd, hosts and their reboot agents."""
