"""The guest's address space, and the structures of guest/board.h."""

import ctypes

from bare.image import HIGH_ADDRESS, words
from rig.units import KiB, MiB

WINDOW_S = 0.01

# Below the slices, an address is also the offset in the guest's memory.
CONTROL_ADDRESS = 4 * MiB
TABLES_ADDRESS = 4 * MiB + 4 * KiB
TEXT_ADDRESS = 5 * MiB
ARENAS_ADDRESS = 8 * MiB
ARENA_BYTES = 8 * MiB
SLICES_ADDRESS = HIGH_ADDRESS
WINDOWS = 1 << 15

# The guest is compiled with these defined.
MACROS = """CONTROL_ADDRESS TABLES_ADDRESS TEXT_ADDRESS ARENAS_ADDRESS ARENA_BYTES SLICES_ADDRESS
    WINDOWS""".split()


class Control(ctypes.Structure):
    _fields_ = words("text_bytes slice_bytes load_bytes skewed")
    _fields_ += words("interval_ticks start_ticks window_ticks command")


class Window(ctypes.Structure):
    _fields_ = words("count slowest_ticks")


class Arena(ctypes.Structure):
    _fields_ = words("obeyed ticks rows transactions database_bytes")
    _fields_ += [("failure", ctypes.c_char * 216), ("windows", Window * WINDOWS)]
