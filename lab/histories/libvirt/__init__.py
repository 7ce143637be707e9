"""The history of a domain between two libvirtds."""
