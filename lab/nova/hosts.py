"""Hosts under their own systemd, which can reboot and lose power."""

import contextlib
import os
import signal
import subprocess
import threading
from pathlib import Path

from install.machine import Machine, own_cgroups
from rig import Rig, RigError, procfs, wait_until
from rig.network import Namespace
from rig.process import PATIENCE_S, Process

ADDRESSES = {"host-a": "192.0.2.1", "host-b": "192.0.2.2", "host-c": "192.0.2.3"}
ADDRESSES["control"] = "192.0.2.9"
_ASKS_FOR_A_REBOOT = 133  # systemd-nspawn's exit code.
_BOOT_ID = "/proc/sys/kernel/random/boot_id"
_DEVICES = ("/dev/userfaultfd", "/dev/cpu_dma_latency")


class Host(Machine):
    """Its root is an overlay on `template`, and it sees `shared` as /srv/lab. Its network
    namespace outlasts its reboots. `boots` counts how often it has been started."""

    def __init__(self, rig: Rig, name: str, template: Path, shared: Path) -> None:
        self.name, self.network, self.boots = name, Namespace(rig), 0
        self._rig, self._template, self._shared = rig, template, shared
        self._folder = rig.directory / name
        self.is_on = False
        self._nspawn: Process | None = None
        self._keeper = threading.Thread()
        self._write_own_files()

    def _write_own_files(self) -> None:
        # As the kernel makes them. Binding ours would let the packages change who may use those.
        numbers = {path: os.stat(path).st_rdev for path in _DEVICES}
        boot = [f"c {at} 600 - - - {os.major(it)}:{os.minor(it)}" for at, it in numbers.items()]
        # The agent's sandbox would show it the machine's boot id, and libvirt's hook sees the
        # container's. The hook ignores a grant of another boot, so both must see the same.
        boot.append(f"C /run/boot_id - - - - {_BOOT_ID}")
        sandbox = ["[Service]", f"BindReadOnlyPaths=/run/boot_id:{_BOOT_ID}"]
        names = [f"{address} {name}" for name, address in ADDRESSES.items()]
        files = {
            "hostname": [self.name],
            "hosts": ["127.0.0.1 localhost", *names],
            "machine-id": [os.urandom(16).hex()],
            "resolv.conf": [],
            "tmpfiles.d/00-lab.conf": boot,
            "systemd/system/pageferry-agent.service.d/lab.conf": sandbox,
        }
        for folder in ("work", "root"):
            (self._folder / folder).mkdir(parents=True)
        for name, lines in files.items():
            (file := self._folder / "upper/etc" / name).parent.mkdir(parents=True, exist_ok=True)
            file.write_text("".join(f"{it}\n" for it in lines))

    @property
    def pid(self) -> int:
        """That of its systemd, which it waits for."""
        return int(wait_until(self._find_init, f"{self.name} to start", every=0.05))

    def _find_init(self) -> int | None:
        with contextlib.suppress(OSError):
            for child in procfs.children(self._nspawn.pid) if self._nspawn else []:
                if Path(f"/proc/{child}/comm").read_text() == "systemd\n":
                    return int(child)
        return None

    def run(self, script: str) -> str:
        """Its error leaves out the end of the journal, which OpenStack fills with requests."""
        done = self.attempt(script)
        if done.returncode != 0:
            raise RigError(f"on {self.name}, this failed:\n{script}\n{done.stdout[-3000:]}")
        return str(done.stdout.strip())

    def show(self, script: str, timeout_s: float) -> None:
        """As run(), but it prints as it goes, and may take longer."""
        command = ["nsenter", f"--target={self.pid}", "--all", "env", "-i", "HOME=/root"]
        command += ["PATH=/usr/sbin:/usr/bin", "bash", "-eo", "pipefail", "-c", f"cd\n{script}"]
        if subprocess.run(command, stdin=subprocess.DEVNULL, timeout=timeout_s).returncode != 0:
            raise RigError(f"on {self.name}, this failed:\n{script}")

    def power_on(self) -> None:
        self.network.ip("link set eth0 up", "link set eth1 up")
        self._keeper = threading.Thread(target=self._run_until_off, daemon=True)
        self._keeper.start()
        self.wait_for("systemctl is-active ssh")
        self.is_on = True

    def cut_power(self) -> None:
        """No peer sees a connection close."""
        if not self._keeper.is_alive():
            return
        self.is_on = False
        self.network.ip("link set eth0 down", "link set eth1 down")
        os.kill(self.pid, signal.SIGKILL)
        self._keeper.join(PATIENCE_S)

    def _run_until_off(self) -> None:
        folder, unique = self._folder, f"{self.name}-{os.getpid()}"
        layers = f"lowerdir={self._template},upperdir={folder}/upper,workdir={folder}/work"
        mount = f'mount -t overlay -o {layers} none {folder}/root; exec "$@"'
        command = [*self.network.wrapper, "unshare", "--mount", "sh", "-ec", mount, "sh"]
        command += ["env", "SYSTEMD_NSPAWN_API_VFS_WRITABLE=network", "systemd-nspawn", "--boot"]
        command += [f"--directory={folder}/root", f"--machine={unique}"]
        command += "--register=no --keep-unit --link-journal=no --resolv-conf=off".split()
        command += ["--console=pipe", f"--bind={self._shared}:/srv/lab"]
        # A host's systemd has no filter on system calls, and nspawn's would refuse some.
        command += ["--system-call-filter=@known", "--capability=CAP_IPC_LOCK,CAP_NET_ADMIN"]
        while True:
            with own_cgroups(f"pageferry-{unique}") as wrapper:
                self.boots += 1
                self._nspawn = Process(wrapper + command, self._rig.directory / f"{self.name}.log")
                if self._nspawn.wait(timeout=None) != _ASKS_FOR_A_REBOOT:
                    return
