"""Those who boot a VM without asking where it is, and the storage whose fence has to stop them."""

import contextlib
import shutil
import threading
import time
from pathlib import Path

from rig import Rig, RigError, wait_until
from rig.guest import Guest, Vm
from rig.process import PATIENCE_S
from rig.storage import Storage

from .move import Move
from .record import Record
from .victim import Victim


class Supervisor:
    """Looks after one VM, and gives it the fence of its spec. FAULTS names methods."""

    FAULTS = ("trouble_storage", "back_up", "restart_vmm", "fail_over", "usurp")

    def __init__(self, rig: Rig, record: Record, vm: Vm) -> None:
        self._record, self._folder, self._name = record, rig.directory, vm.name
        self._storage = Storage(rig.directory / f"storage-{vm.name}", vm.spec["storage_trouble"])
        variables = self._storage.variables | {"PAGEFERRY_FENCE": ""}
        if vm.spec["fence"] == "directory":
            variables["PAGEFERRY_FENCE"] = str(self._storage.folder)
        elif vm.spec["fence"] == "image":
            (image := self._storage.folder / "disk").touch()
            variables["PAGEFERRY_GUEST_DISK"] = str(image)
        # A fresh boot has memory of its own, and so must not share the old copy's truth.
        self._command = Vm(rig, vm.name, vm.spec, 1, vm.backing, (), False).command
        for command in (vm.command, self._command):
            command[:0] = ["env", *(f"{name}={value}" for name, value in variables.items())]
        self._turn = threading.Lock()

    def watch(self, move: Move) -> bool:
        """An errand: starts the source's VMM again whenever it has exited."""
        self.restart_vmm(move, 0)
        return True

    def restart_vmm(self, move: Move, for_s: float) -> None:
        if not move.guests["source"].process.alive:
            self._boot(move, "source", for_s)

    def fail_over(self, move: Move, for_s: float) -> None:
        """Only the fence can refuse this: it is on a third host, whose agent is down."""
        self._boot(move, "elsewhere", for_s)

    def trouble_storage(self, move: Move, for_s: float) -> None:
        self._record.add("harm", do="trouble_storage", id=move.id, how=self._storage.trouble)
        with self._storage.troubled(), self._record.outage(move.id):
            time.sleep(for_s)

    def back_up(self, move: Move, for_s: float) -> None:
        self._storage.back_up(for_s)

    def usurp(self, move: Move, for_s: float, load_fails: bool) -> None:
        """The VM runs elsewhere while the destination is held in its load. Then the storage fails,
        just as the old copy is to be resumed on one host or the other."""
        move.is_usurped = self._boot(move, "elsewhere", 0)
        if not move.is_usurped:
            return self._release(move, fail=False)
        with self._storage.troubled():
            self._release(move, load_fails)
            time.sleep(for_s)

        def is_decided() -> bool:
            resumed = (move.events(side, "resumed") for side in move.hosts)
            return move.has_said("would run twice") or any(resumed)

        wait_until(is_decided, "a host to say that the old copy would run twice", every=0.02)
        time.sleep(0.2)

    def reboot(self, move: Move, victim: Victim, disk: str) -> None:
        """The host that the VM has left gets a bad disk. Then it keeps only what is on that."""
        links = Path(f"{victim.host.vmm_socket}.left")
        saved = victim.host.config["state_dir"] / "left" / self._name
        victim.kill(0, disk)

        def is_mended() -> bool:
            with contextlib.suppress(FileNotFoundError):
                return bytes((links / self._name).readlink()) in saved.read_bytes()
            return False

        wait_until(is_mended, f"{victim.host.name} to save again where {self._name} went")
        victim.kill(0, "intact", lambda: shutil.rmtree(links))
        self._boot(move, "source", 0)

    def start_again(self, move: Move) -> None:
        """After a power-off, and once both hosts have ended the move."""
        self._boot(move, "source", 0)

    def _release(self, move: Move, fail: bool) -> None:
        with contextlib.suppress(RigError, OSError):  # It exits if the move has failed.
            move.guests["destination"].ask("release", fail=fail)

    def _boot(self, move: Move, where: str, for_s: float) -> bool:
        """Returns whether the VM got in. It then runs for so long."""
        socket = move.hosts[where].vmm_socket if where in move.hosts else self._folder / "nobody"
        log = self._folder / f"{self._name}-booted.log"
        with self._turn:
            log.write_text("")
            guest = Guest([*self._command, "--name", self._name, "--socket", socket], log)
            try:
                is_admitted = bool(guest.await_event("ready", timeout=PATIENCE_S))
                about = dict(id=move.id, where=where, said=log.read_text(errors="replace"))
                self._record.add("boot", **about, is_admitted=is_admitted)
                time.sleep(for_s * is_admitted)
            finally:
                guest.process.kill()
        return is_admitted
