"""What the tests of tests/fence share."""
