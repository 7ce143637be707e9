"""Reads the mark of a fence."""

import struct

TIME_OF_ENTRY = 12


def staleness(mark):
    """Of each entry, by its number, digest and VM. A boot renews the time in a time of entry."""
    return {
        (number, TIME_OF_ENTRY if digest % 16 == TIME_OF_ENTRY else digest, vm): bool(is_stale)
        for number, digest, vm, is_stale in struct.iter_unpack("<QQII", mark[8:])
        if vm
    }
