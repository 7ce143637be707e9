"""What test_qemu_storage.py shares with other tests."""

import os

from rig import wait_until
from rig.process import Process
from rig.units import MiB


class StoragePath:
    """One host's connection to a volume on a storage server, as with iSCSI or Ceph."""

    def __init__(self, rig, file, socket):
        os.truncate(file, 64 * MiB)  # NBD cannot grow a file.
        self._rig, self._file, self.socket = rig, file, socket
        self.url = f"nbd+unix:///?socket={socket}"
        self.mend()

    def cut(self):
        self._server.kill()
        self._server.wait()
        self.socket.unlink()

    def mend(self, *faults):
        """`faults` are options of QEMU's blkdebug."""
        options = "driver=blkdebug", f"image.filename={self._file}", "image.locking=off", *faults
        volume = ",".join(["driver=raw", *(f"file.{option}" for option in options)])
        ready = self.socket.with_suffix(".pid")
        ready.unlink(missing_ok=True)
        command = ["qemu-nbd", "--shared", 4, "--persistent", "-k", self.socket]
        command += ["--pid-file", ready, "--image-opts", volume]
        self._server = self._rig.adopt(Process(command, self._rig.directory / "storage.log"))
        wait_until(ready.exists, "the storage")
        self.socket.chmod(0o666)

    def reset(self, *faults):
        self.cut()
        self.mend(*faults)
