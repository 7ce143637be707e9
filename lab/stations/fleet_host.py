"""A host of a cell: an agent, stand-in guests that check themselves, and a reboot agent."""

import argparse
import contextlib
import random
import threading
import time
from typing import Any

from fleet.machine import fleetlock
from fleet.vmms import Vmms
from rig import ApiError, Endpoint, RigError

from .agent import make_agent
from .boots import Boot
from .caretaker import Caretaker
from .control import CELL

_SIZES = "48MiB", "24MiB"
_PATCH_S = 3


class FleetHost:
    """It boots new VMs at first, and after each power cut, so that the cell stays as full."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._boot, self._planners = Boot(options), options.planner
        self._record = self._boot.record
        self._peers = [Endpoint(*peer) for peer in options.peer if peer[0] != options.name]
        settings = {
            "fleet.planners": options.planner,
            "fleet.cell": CELL,
            "fleet.rack": options.rack,
            "fleet.address": options.address,
            "fleet.memory": ["384MiB:4KiB"],
            "fleet.boot_id_file": self._boot.id_file,
            "libvirt.run_dir": options.run_dir / "no-libvirt",
        }
        self._agent = make_agent(options, settings)
        self._vmms = Vmms(self._boot.rig, self._agent, self._hear, options.ops_per_s, False)
        self._agent.config["launcher.command"] = self._vmms.command

    def run(self) -> None:
        self._agent.start()
        caretaker = Caretaker(self._agent, self._record, has_fence=False)
        caretaker.look()
        for number, size in enumerate(() if self._boot.follows_a_reboot else _SIZES):
            name = f"{self._record.name}-{self._record.boot}-{number}"
            try:
                self._vmms.boot(name, size)
            except RigError as refusal:
                self._record.note("not booted", vm=name, refusal=str(refusal))
        for job in (self._ask_for_a_reboot, self._keep_verifying, self._keep_moving):
            threading.Thread(target=job, daemon=True).start()
        while True:
            caretaker.look()
            time.sleep(0.2)

    def _hear(self, event: str, at_ns: int | None = None, **details: Any) -> None:
        self._record.note(event, **details, **({"at": at_ns / 1e9} if at_ns else {}))

    def _insist(self, path: str) -> float:
        """Asks until a planner says yes, and returns when that request was sent."""
        while True:
            for planner in self._planners:
                sent = time.monotonic()
                status, _ = fleetlock(planner, self._agent.config, path)
                if status == 200:
                    return sent
                if status not in (0, 503):
                    break
            time.sleep(1)

    def _ask_for_a_reboot(self) -> None:
        self._insist("steady-state")
        self._record.note("steady")
        sent = self._insist("rollout/pre-reboot")
        self._record.note("granted", since=sent, vms=sorted(self._vmms.needed()))
        time.sleep(_PATCH_S)
        self._record.note("rebooting", vms=sorted(self._vmms.needed()))
        self._vmms.end_all()
        self._agent.kill_keepers()
        self._boot.reboot()

    def _keep_moving(self) -> None:
        """Now and then it sends a VM to a peer behind the planner's back, as an operator may."""
        while self._peers:
            time.sleep(random.uniform(2, 12))
            with contextlib.suppress(ApiError, IndexError):
                if all(move.outcome for move in self._agent.migrations() if move.role == "source"):
                    vm, to = random.choice(sorted(self._vmms.needed())), random.choice(self._peers)
                    self._record.note("by hand", vm=vm, to=to.name)
                    self._agent.migrate(vm, to, precopy_passes=random.choice([0, 1, None]))

    def _keep_verifying(self) -> None:
        while True:
            time.sleep(3)
            for name, vmm in self._vmms.needed().items():
                # In postcopy a comparison would wait for memory, and hold up the callbacks.
                order = "report" if vmm.latest == "resumed" else "verify"
                since = time.monotonic()
                with contextlib.suppress(OSError):
                    answer = vmm.tell(do=order, resume=True)
                    if answer["event"] == "report":
                        wrong = answer["bad_reads"] + answer.get("bad_units", 0)
                        whole, ops = "bad_units" in answer, answer["ops_done"]
                        details = dict(vm=name, wrong=wrong, whole=whole, ops=ops)
                        self._record.note("checked", since=since, **details)
