"""A host with libvirtd and an agent. It records when its QEMUs start and stop their vCPUs."""

import argparse
import contextlib
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path
from types import SimpleNamespace

from libvirt import host
from rig import PROGRAMS, wait_until
from rig.process import Process

from . import kit
from .agent import make_agent
from .boots import Boot
from .caretaker import Caretaker

# The shell is the namespace's first process, and reaps the daemons' orphans.
NAMESPACES = ["--uts", "--ipc", "--pid", "--mount-proc", "sh", "-c", '"$@"; exit', "init"]
_HOOK = Path(__file__).parents[2] / "packaging/libvirt/hook"
_LINE = re.compile(r": (starting up) libvirt|^(-incoming) |:vm_state_notify running ([01]) ")


class LibvirtStation(host.LibvirtHost):
    """The lab's host, in this process's own namespaces, and on the machine's network."""

    def __init__(self, options: argparse.Namespace) -> None:
        boot = Boot(options)
        self._options, self._record = options, boot.record
        boot.rig.host = lambda _name, settings, start: make_agent(options, settings)
        cloud = SimpleNamespace(rig=boot.rig, keepalive_s=5, qemu_user="libvirt-qemu")
        super().__init__(cloud, options.name, dict(options.host), {})
        self.wrapper, self._init = [], 1
        self.cleartext_for_unsupported.unlink()
        etc = self.folder / "etc/libvirt"
        with open(etc / "libvirtd.conf", "a") as conf:
            conf.write(f'listen_addr = "{self.address}"\ntcp_port = "{kit.LIBVIRT_PORT}"\n')
        with open(etc / "qemu.conf", "a") as conf:
            conf.write("migration_port_min = 7600\nmigration_port_max = 7663\n")
        (etc / "hooks").mkdir()
        shutil.copy(_HOOK, etc / "hooks/qemu")
        (etc / "hooks/qemu").chmod(0o755)
        logs = options.spool / f"libvirt-{self._record.boot}"
        for name, folder in (("lib", options.state_dir / "libvirt"), ("log", logs)):
            folder.mkdir(exist_ok=True)
            (self.folder / name).symlink_to(folder)

    def run(self) -> None:
        script = Path(host.__file__).with_name("host.sh")
        Process([script, self.name, self.folder, PROGRAMS.parent, host.QEMU_UID], self.log)
        wait_until((self.folder / "ready").exists, "the host's mounts")
        kit.install(self._options.kit, self._options.recorder)
        kit.join_guests_network(self.address, [self._options.recorder])
        self._daemonize("virtlogd")
        self.start_libvirtd()
        self.agent.start()
        for job in (self._follow_vcpus, self._mend_libvirtd):
            threading.Thread(target=job, daemon=True).start()
        caretaker = Caretaker(self.agent, self._record, has_fence=True)
        while True:
            caretaker.look()
            time.sleep(0.1)

    def _daemonize(self, program: str, *flags: str) -> None:
        paths = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}
        subprocess.run([f"/usr/sbin/{program}", "-d", *flags], env=paths, check=True)

    def _follow_vcpus(self) -> None:
        """QEMU's trace has wall times, so each line is dated by when it was not yet there."""
        read, qemus, start, since = 0, 0, "", time.monotonic()
        while True:
            now = time.monotonic()
            lines = self.domain_log(kit.DOMAIN, read).split("\n")[:-1]
            read += sum(len(line) + 1 for line in lines)
            for found in filter(None, map(_LINE.search, lines)):
                if found[1]:
                    qemus, start = qemus + 1, "booted"
                elif found[2]:
                    start = "resumed"
                else:
                    event = start if found[3] == "1" else "paused"
                    self._record.note(event, since=since, vm=kit.DOMAIN, qemu=qemus)
                    start = "resumed" if found[3] == "1" else start
            since = now
            time.sleep(0.01)

    def _mend_libvirtd(self) -> None:
        """As the guide says for a domain that has moved, and is still listed as shut off."""
        times = 0
        while True:
            time.sleep(5)
            with contextlib.suppress(host.VirshError, subprocess.TimeoutExpired):
                times = times + 1 if (self.state(kit.DOMAIN) or "").startswith("shut off") else 0
            if times == 3:
                self._record.note("repair", what="restart libvirtd", refusal="")
                self.signal_libvirtd(signal.SIGKILL)
                time.sleep(1)
                self.start_libvirtd()
                times = 0
