"""Installs the Debian packages on two clean hosts, and uses them."""
