"""Builds the file that QEMU boots: the program, its settings, its page tables and some English."""

import array
import functools
import random
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from rig import RigError
from rig.units import GiB, MiB, SMALL_PAGE, format_size

from . import board

# The databases are scattered over the guest's memory in pieces of this size.
PIECE = 2 * MiB

_FORTUNES = Path("/usr/share/games/fortunes")
_FLAGS = """-O2 -Wall -Wextra -Werror -Wno-missing-field-initializers -ffreestanding -fno-builtin
    -fno-strict-aliasing -fno-tree-loop-distribute-patterns -fno-stack-protector -fno-pic -no-pie
    -fcf-protection=none -nostdlib -static
    -Wl,-z,noexecstack,--build-id=none,--no-warn-rwx-segments""".split()
_TABLE, _LEAF = 0x27, 0xE7  # Present, writable, for user mode, and already accessed.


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


def _physical(offset, memory):
    """A q35 machine with 2.75 GiB or more has all but 2 GiB of them above 4 GiB."""
    return offset + 2 * GiB if memory >= 2.75 * GiB and offset >= 2 * GiB else offset


def _page_tables(shape, slices):
    leaves = array.array("Q", bytes(8 * board.SLICES_ADDRESS // PIECE))
    for address in range(0, board.ARENAS_ADDRESS + shape.vcpus * board.ARENA_BYTES, PIECE):
        leaves[address // PIECE] = address | _LEAF
    leaves.extend(_physical(offset, shape.memory) | _LEAF for offset in slices)

    def table(first, count):
        pages = (board.TABLES_ADDRESS + (first + i) * SMALL_PAGE | _TABLE for i in range(count))
        return array.array("Q", pages).tobytes().ljust(SMALL_PAGE, b"\0")

    return table(1, 1) + table(2, -(-len(leaves) // 512)) + leaves.tobytes()


@functools.cache
def _program():
    folder = Path(__file__).parent / "guest"
    macros = [f"-D{name}={getattr(board, name)}" for name in board.MACROS]
    sources = [folder / "boot.S", *sorted(folder.glob("*.c"))]
    with tempfile.NamedTemporaryFile() as file:
        command = ["gcc", *_FLAGS, *macros, "-T", folder / "image.ld", *sources, "-lsqlite3"]
        subprocess.run([*command, "-o", file.name], check=True)
        subprocess.run(["objcopy", "-O", "binary", file.name], check=True)
        return Path(file.name).read_bytes()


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
        command=board.Command.IDLE,
    )
    image = b""
    for address, part in (
        (board.IMAGE_ADDRESS, _program()),
        (board.CONTROL_ADDRESS, bytes(control)),
        (board.TABLES_ADDRESS, _page_tables(shape, slices)),
        (board.TEXT_ADDRESS, english()),
    ):
        # A part that overran its room would make this count negative, which raises.
        image += bytes(address - board.IMAGE_ADDRESS - len(image)) + part
    file.write_bytes(image)
    return file
