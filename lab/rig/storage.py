"""Storage that all hosts share, and that can fail."""

import contextlib
import fcntl
import os
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from .built import copy_built

# After each of these the fence has to hold. It need not on storage without locks.
ERRORS = ("failing", "full", "read-only")
TROUBLES = (*ERRORS, "hanging", "frozen", "slow to flush")
SHIM = Path(__file__).with_name("troubled_storage.c")


def _build(file: Path) -> None:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", file, SHIM], check=True)


def _lock_all(descriptor: int, kind: int) -> None:
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", kind, os.SEEK_SET, 0, 0, 0))


class Storage:
    """A new folder. Only programs with `variables` in their environment meet its `trouble`."""

    def __init__(self, folder: Path, trouble: str) -> None:
        folder.mkdir()
        self.folder, self.trouble = folder, trouble
        self._switch, self._turn = folder.with_name(f"troubled-{folder.name}"), threading.Lock()
        self.variables = {
            "LD_PRELOAD": str(copy_built(self._switch.with_suffix(".so"), [SHIM], _build)),
            # AddressSanitizer would insist on being the first library.
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
            "STORAGE": f"{folder}/",
            "TROUBLE": trouble,
            "TROUBLE_WHILE": str(self._switch),
        }

    @contextlib.contextmanager
    def troubled(self) -> Iterator[None]:
        """Callers take turns."""
        with self._turn:
            self._switch.touch()
            try:
                yield
            finally:
                self._switch.unlink()

    def back_up(self, seconds: float) -> None:
        """For so long, a reader locks all of each file as soon as it can."""
        files = [os.open(file, os.O_RDONLY) for file in self.folder.iterdir()]
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for file in files:
                with contextlib.suppress(BlockingIOError):
                    _lock_all(file, fcntl.F_RDLCK)
            time.sleep(0.001)
        for file in files:
            # A child that is being started may have the descriptor too.
            _lock_all(file, fcntl.F_UNLCK)
            os.close(file)
