"""What the tests of tests/qemu share."""
