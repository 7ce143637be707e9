"""The parts of the file that QEMU boots: a program, and page tables for it."""

import array
import ctypes
import functools
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path
from types import ModuleType
from typing import Any

from rig.units import SMALL_PAGE, GiB, MiB

IMAGE_ADDRESS = 1 * MiB
APIC_ADDRESS = 0xFEE00000
# Where the guest sees the pieces of memory that hold its data, one after another.
HIGH_ADDRESS = 4 * GiB
LEAF_BYTES = 2 * MiB

_FLAGS = """-O2 -Wall -Wextra -Werror -Wno-missing-field-initializers -ffreestanding -fno-builtin
    -fno-strict-aliasing -fno-tree-loop-distribute-patterns -fno-stack-protector -fno-pic -no-pie
    -fcf-protection=none -nostdlib -static
    -Wl,-z,noexecstack,--build-id=none,--no-warn-rwx-segments""".split()
_TABLE, _LEAF = 0x27, 0xE7  # Present, writable, for user mode, and already accessed.


def words(names: str) -> list[tuple[str, Any]]:
    """Fields of 64 bits, for a ctypes.Structure."""
    return [(name, ctypes.c_uint64) for name in names.split()]


@functools.cache
def compile_guest(folder: Path, board: ModuleType, *libraries: str) -> bytes:
    """Builds the sources in `folder`, with the constants that `board.MACROS` names defined."""
    here = Path(__file__).parent
    macros = [f"-D{name}={getattr(board, name)}" for name in board.MACROS]
    sources = [here / "boot.S", here / "fail.c", *sorted(folder.glob("*.[cS]"))]
    with tempfile.NamedTemporaryFile() as file:
        command = [
            "gcc",
            *_FLAGS,
            *macros,
            f"-I{folder}",
            f"-I{here}",
            f"-T{here}/image.ld",
            *map(str, sources),
        ]
        subprocess.run([*command, *libraries, "-o", file.name], check=True)
        subprocess.run(["objcopy", "-O", "binary", file.name], check=True)
        return Path(file.name).read_bytes()


def _physical(offset: int, memory: int) -> int:
    """A q35 machine with 2.75 GiB or more has all but 2 GiB of them above 4 GiB."""
    return offset + 2 * GiB if memory >= 2.75 * GiB and offset >= 2 * GiB else offset


def page_tables(address: int, memory: int, low_bytes: int, pieces: Iterable[int]) -> bytes:
    """Tables that are to lie at `address`, in a guest with so much `memory`.

    They map the first `low_bytes` and the APIC as they are, and from HIGH_ADDRESS on the
    LEAF_BYTES at each offset in `pieces`.
    """
    leaves = array.array("Q", bytes(8 * HIGH_ADDRESS // LEAF_BYTES))
    for same in (*range(0, low_bytes, LEAF_BYTES), APIC_ADDRESS):
        leaves[same // LEAF_BYTES] = same | _LEAF
    leaves.extend(_physical(offset, memory) | _LEAF for offset in pieces)

    def table(first: int, count: int) -> bytes:
        pages = (address + (first + i) * SMALL_PAGE | _TABLE for i in range(count))
        return array.array("Q", pages).tobytes().ljust(SMALL_PAGE, b"\0")

    return table(1, 1) + table(2, -(-len(leaves) // 512)) + leaves.tobytes()


def write_image(file: Path, parts: dict[int, bytes]) -> Path:
    """`parts` are by their address, from IMAGE_ADDRESS on. Returns `file`."""
    image = b""
    for address, part in sorted(parts.items()):
        # A part that overran its room would make this count negative, which raises.
        image += bytes(address - IMAGE_ADDRESS - len(image)) + part
    file.write_bytes(image)
    return file
