"""What the tests of tests/fleet share."""
