"""What the tests of tests/transfer share."""
