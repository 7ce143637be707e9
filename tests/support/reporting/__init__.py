"""What the tests of tests/reporting share."""
