"""Measurements that a scenario file cannot express; see README.md."""
