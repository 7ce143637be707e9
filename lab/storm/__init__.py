"""Storms of faults under stock QEMU on KVM, for tests and `./dev bench storm`. See README.md."""
