"""What the tests of tests/lab share."""
