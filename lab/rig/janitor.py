"""A process that holds what a rig has borrowed, and returns it however the rig's owner ends."""

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from . import hugepages, keepers

# It skips the package's __init__.py, whose import of gRPC costs more than many a test does.
_SERVE = """
import sys, types
sys.modules["rig"] = types.ModuleType("rig")
sys.modules["rig"].__path__ = ["rig"]
from rig.janitor import serve
serve()
"""


class Janitor:
    """Owns huge pages and two scratch directories, until close() or our death."""

    def __init__(self):
        self._popen = subprocess.Popen(
            [sys.executable, "-S", "-c", _SERVE],
            cwd=Path(__file__).parents[1],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        self.on_disk, self.in_memory = (Path(self._popen.stdout.readline()[:-1]) for _ in range(2))

    def claim(self, page_bytes, pages):
        """Returns whether that many huge pages are ours now."""
        print(page_bytes, pages, file=self._popen.stdin, flush=True)
        return self._popen.stdout.readline().strip() == "True"

    def close(self):
        self._popen.communicate()


def serve():
    directories = [tempfile.mkdtemp(prefix="pageferry-", dir=top) for top in (None, "/dev/shm")]
    try:
        with contextlib.suppress(BrokenPipeError):
            for directory in directories:
                os.write(1, f"{directory}\n".encode())
            for line in sys.stdin:
                os.write(1, f"{hugepages.claim(*map(int, line.split()))}\n".encode())
    finally:
        keepers.kill(directories[0])
        hugepages.release()
        for directory in directories:
            shutil.rmtree(directory, ignore_errors=True)
