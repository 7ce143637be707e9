"""What the tests of tests/libvirt share."""
