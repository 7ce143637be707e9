"""Builds the file that QEMU boots: the program, its settings, its page tables and some English."""

import functools
import random
from pathlib import Path
from typing import NamedTuple

from bare import Command
from bare.image import IMAGE_ADDRESS, LEAF_BYTES, compile_guest, page_tables, write_image
from rig import RigError
from rig.units import format_size

from . import board

# The databases are scattered over the guest's memory in pieces of this size.
PIECE = LEAF_BYTES

_FORTUNES = Path("/usr/share/games/fortunes")


class Shape(NamedTuple):
    """A guest. Each vCPU has its share of `data` in a database of its own.

    `rate` limits the transactions a second of all vCPUs together.
    """

    memory: int
    page_bytes: int
    data: int
    vcpus: int
    skewed: bool = False
    rate: float | None = None


def pieces(shape):
    """Where in the guest's memory each piece of the vCPUs' slices lies, in their order.

    Rewritten text makes a database grow, so a slice is up to twice as large as its first rows.
    """
    free = range(board.ARENAS_ADDRESS + shape.vcpus * board.ARENA_BYTES, shape.memory, PIECE)
    each = min(len(free), 2 * shape.data // PIECE) // shape.vcpus
    if each * shape.vcpus * PIECE < 1.3 * shape.data:
        raise RigError(f"{format_size(shape.memory)} of memory leave the databases no room to grow")
    return random.Random(1).sample(free, each * shape.vcpus)


@functools.cache
def english():
    files = sorted(file for file in _FORTUNES.glob("*") if file.is_file() and not file.suffix)
    words = b" ".join(file.read_bytes() for file in files if "art" not in file.name).split()
    text = b" ".join(word for word in words if word != b"%")
    return text[: board.ARENAS_ADDRESS - board.TEXT_ADDRESS]


def build(shape, file):
    slices = pieces(shape)
    control = board.Control(
        text_bytes=len(english()),
        slice_bytes=len(slices) // shape.vcpus * PIECE,
        load_bytes=shape.data // shape.vcpus,
        skewed=shape.skewed,
        command=Command.IDLE,
    )
    low_bytes = board.ARENAS_ADDRESS + shape.vcpus * board.ARENA_BYTES
    parts = {
        IMAGE_ADDRESS: compile_guest(Path(__file__).parent / "guest", board, "-lsqlite3"),
        board.CONTROL_ADDRESS: bytes(control),
        board.TABLES_ADDRESS: page_tables(board.TABLES_ADDRESS, shape.memory, low_bytes, slices),
        board.TEXT_ADDRESS: english(),
    }
    return write_image(file, parts)
