"""What the tests of tests/service share."""
