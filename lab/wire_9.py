"""The release before the one in lab/RELEASE. Its programs test the code that serves only them."""

RELEASE = "b1b81e6d"
