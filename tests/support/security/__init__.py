"""What the tests of tests/security share."""
