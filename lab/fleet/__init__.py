"""A fleet on one machine: etcd, planners, and hosts that are real or simulated."""
