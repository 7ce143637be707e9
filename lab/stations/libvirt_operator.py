"""Ceph, the database's clients, and an operator who keeps moving the domain by `virsh migrate`."""

import argparse
import random
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from ceph import POOL, Ceph
from rig import PROGRAMS, network

from . import kit
from .client import Clients
from .record import Record

_FLAGS = [
    "",
    "--postcopy --postcopy-after-precopy",
    "--postcopy --timeout 1 --timeout-postcopy",
]
# How long the domain may be nowhere, or stand still on one host, before the operator steps in.
_BOOT_AFTER_S, _RESUME_AFTER_S = 5, 30


class _Ceph(Ceph):
    """Its administrator has the key that the hosts were given."""

    def __init__(self, folder: Path, address: str, key: str) -> None:
        self._key = key
        rig = SimpleNamespace(programs=PROGRAMS, directory=folder, adopt=lambda process: process)
        super().__init__(rig, address)  # type: ignore[arg-type]

    def _write_files(self, watch_timeout_s: int) -> None:
        super()._write_files(watch_timeout_s)
        keyring = self.folder / "keyring"
        user = r"(?<=\[client\.admin\]\nkey = )\S+"
        keyring.write_text(re.sub(user, self._key, keyring.read_text()))


class LibvirtOperator:
    def __init__(self, options: argparse.Namespace) -> None:
        options.spool.mkdir(parents=True, exist_ok=True)
        self._options, self._dice = options, random.Random(options.seed)
        self._hosts: dict[str, str] = dict(options.host)
        self._record = Record(options.name, options.spool, options.recorder)
        self._record.note("boot", role=options.role)
        self._states: dict[str, str] = {}
        self._since = time.monotonic()

    def run(self) -> None:
        options = self._options
        folder = Path(tempfile.mkdtemp(prefix="ceph-", dir=options.spool))
        ceph = _Ceph(folder, options.recorder, (options.kit / "key").read_text())
        image = f"rbd:{POOL}/{kit.DOMAIN}:conf={ceph.conf}"
        subprocess.run(["qemu-img", "convert", options.kit / "disk.qcow2", image], check=True)
        kit.join_guests_network(options.recorder, self._hosts.values())
        network.ip(f"address add {kit.CLIENT_ADDRESS}/24 dev {kit.BRIDGE}")
        clients, calm = Clients(self._record), time.monotonic() + options.seconds
        while time.monotonic() < calm + options.patience:
            writes = clients.writes
            time.sleep(1)
            if (source := self._tend()) and clients.writes > writes:
                if self._move(source) and time.monotonic() > calm:
                    break
        time.sleep(options.linger)
        self._tend()
        clients.finish()
        self._record.note("end", states=self._states)
        self._record.close()

    def _uri(self, host: str) -> str:
        return f"qemu+tcp://{self._hosts[host]}:{kit.LIBVIRT_PORT}/system"

    def _virsh(self, host: str, line: str, seconds: int) -> tuple[int, str]:
        command = ["timeout", "--signal=KILL", str(seconds), "virsh", "-q", "-c", self._uri(host)]
        done = subprocess.run([*command, *line.split()], capture_output=True, text=True)
        return done.returncode, (done.stdout + done.stderr).strip()

    def _state(self, host: str) -> str:
        status, said = self._virsh(host, f"domstate --reason {kit.DOMAIN}", 4)
        return "" if "failed to get domain" in said else "silent" if status else said

    def _tend(self) -> str | None:
        """Makes the repairs that are due. Returns the host, if one alone has and runs it."""
        with ThreadPoolExecutor() as threads:
            states = dict(zip(self._hosts, threads.map(self._state, self._hosts)))
        if states != self._states:
            self._states, self._since = states, time.monotonic()
            self._record.note("states", states=states)
        holders = [host for host, state in states.items() if state not in ("", "silent")]
        if len(holders) == 1 and states[holders[0]].startswith("running"):
            return holders[0]
        waited = 0 if "silent" in states.values() else time.monotonic() - self._since
        if not holders and waited > _BOOT_AFTER_S:
            host = self._dice.choice(sorted(self._hosts))
            self._repair(host, "create", str(self._options.kit / "domain.xml"))
        elif len(holders) == 1 and waited > _RESUME_AFTER_S:
            self._repair(holders[0], "resume", kit.DOMAIN)
        return None

    def _repair(self, host: str, what: str, argument: str) -> None:
        since = time.monotonic()
        status, said = self._virsh(host, f"{what} {argument}", 150)
        refusal = (said or "no answer") if status else ""
        self._record.note("repair", since=since, host=host, what=what, refusal=refusal)
        self._since = time.monotonic()

    def _move(self, source: str) -> bool:
        if not (free := [host for host, state in self._states.items() if not state]):
            return False
        to, since = self._dice.choice(free), time.monotonic()
        flags = f"{self._dice.choice(_FLAGS)} {self._dice.choice(['', '--p2p'])}".strip()
        line = f"migrate --live {flags} {kit.DOMAIN} {self._uri(to)}"
        status, said = self._virsh(source, line, 120)
        details = dict(source=source, destination=to, flags=flags, exit=status, said=said)
        self._record.note("virsh migrate", since=since, **details)
        return status == 0
