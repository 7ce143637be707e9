"""Sizes, which are written as strings with a unit."""

import re

KiB, MiB, GiB, TiB = 1 << 10, 1 << 20, 1 << 30, 1 << 40
SMALL_PAGE = 4 * KiB

_UNITS = {"TiB": TiB, "GiB": GiB, "MiB": MiB, "KiB": KiB, "B": 1}


def parse_size(text):
    """Returns the bytes in a size such as "2MiB" or "1.5GiB". Raises ValueError."""
    match = re.fullmatch(r"(\d+(?:\.\d+)?) ?([KMGT]iB|B)", text) if isinstance(text, str) else None
    size = float(match[1]) * _UNITS[match[2]] if match else 0
    if size <= 0 or size != int(size):
        raise ValueError('must be a size such as "4KiB", "2MiB" or "16GiB"')
    return int(size)


def format_size(size):
    """Writes a size in the largest unit that divides it."""
    return next(f"{size // unit}{name}" for name, unit in _UNITS.items() if size % unit == 0)
