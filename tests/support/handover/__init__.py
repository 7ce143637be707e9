"""What the tests of tests/handover share."""
