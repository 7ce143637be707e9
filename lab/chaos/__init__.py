"""Moves VMs under random faults, and checks what clients saw; see README.md."""
