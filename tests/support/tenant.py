"""A FakeVmm in a process of its own, which runs as another user. This file is also its program."""

import fcntl
import os
import socket
import sys
import tempfile
from multiprocessing.connection import Connection
from types import SimpleNamespace

from fake_vmm import FakeVmm
from rig import procfs
from rig.process import PATIENCE_S, Process


class Tenant:
    """`command` starts it. `options` are FakeVmm's, and its memory is `fill`, `size` times."""

    def __init__(self, rig, user, size, fill=b"\0", **options):
        self._rig, self._setup = rig, (user, size, fill, options)
        address = tempfile.mktemp(dir=rig.directory)
        self._listener = socket.create_server(address, family=socket.AF_UNIX)
        self._listener.settimeout(PATIENCE_S)
        self.command = [sys.executable, __file__, address]

    def start(self, wrapper=(), pid_file=None):
        command = [*wrapper, *self.command]
        self.process = self._rig.adopt(Process(command, self._rig.directory / "tenant.log"))
        return self.meet(pid_file)

    def meet(self, pid_file=None):
        """Waits for its process, which writes and locks `pid_file` as libvirt has a QEMU do."""
        self._control = Connection(self._listener.accept()[0].detach())
        self._ask((*self._setup, pid_file))
        return self

    def attach(self, host):
        host.directory.chmod(0o755)
        return self._ask(("attach", host.directory))

    def take_ledger(self, ledger):
        """Opens another VMM's ledger, by its path in /proc."""
        self._ask(("take_ledger", ledger))

    def ledger(self):
        return self._ask(("ledger",))

    def commands(self):
        return self._ask(("commands",))

    def steer(self, *orders):
        """Takes FakeVmm's orders, and returns its latest progress."""
        return self._ask(("steer", *orders))

    def holds(self, content):
        return self._ask(("holds", content))

    def _ask(self, request):
        self._control.send(request)
        return self._control.recv()


class _Program:
    """It is root but for the moments in which it connects, which is when the kernel looks."""

    def __init__(self, user, size, fill, options, pid_file):
        self._user, self._vmm = user, FakeVmm(fill * size, **options)
        if pid_file:
            self._pid_file = open(pid_file, "w")
            fcntl.lockf(self._pid_file, fcntl.LOCK_EX)
            print(os.getpid(), file=self._pid_file, flush=True)

    def attach(self, folder):
        os.chdir(folder)
        os.seteuid(self._user)
        try:
            return self._vmm.attach(SimpleNamespace(vmm_socket="vmm.sock"))
        finally:
            os.seteuid(0)

    def take_ledger(self, path):
        self._vmm.ledger = open(procfs.borrow(path), "r+b", buffering=0)

    def ledger(self):
        return f"/proc/{os.getpid()}/fd/{self._vmm.ledger.fileno()}"

    def commands(self):
        return self._vmm.commands

    def steer(self, *orders):
        self._vmm.steer(*orders)
        return self._vmm.progress

    def holds(self, content):
        return content in self._vmm.read()


def main():
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(sys.argv[1])
    control = Connection(connection.detach())
    program = _Program(*control.recv())
    control.send(None)
    while True:
        try:
            method, *arguments = control.recv()
        except (EOFError, ConnectionError):
            return
        control.send(getattr(program, method)(*arguments))


if __name__ == "__main__":
    main()
