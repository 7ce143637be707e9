"""What the tests of tests/boot_guard share."""
