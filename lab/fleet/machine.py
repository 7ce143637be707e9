"""A host of a fleet with a real agent, real stand-in VMs, and a reboot agent."""

import contextlib
import http.client
import json
import shutil
import ssl
import threading
import time
import uuid

from rig import Endpoint, RigError
from rig.disk import on_a_full_disk
from rig.units import parse_size

from .places import Loopback
from .vmms import Vmms

FLEETLOCK_PORT = 7431


def fleetlock(planner, tls, path, headers=None):
    """Returns the status and the body of one planner's answer. The status is 0 if there is none."""
    context = ssl.create_default_context(cafile=tls["tls.ca"])
    if "tls.key" in tls:
        context.load_cert_chain(tls["tls.certificate"], tls["tls.key"])
    body = json.dumps({"client_params": {"id": "any", "group": "default"}})
    headers = {"fleet-lock-protocol": "true"} if headers is None else headers
    https = http.client.HTTPSConnection(planner, FLEETLOCK_PORT, context=context, timeout=5)
    try:
        with contextlib.closing(https):
            https.request("POST", f"/v1/{path}", body, headers)
            answer = https.getresponse()
            return answer.status, answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)


def _wall_time_of(monotonic_ns):
    while True:
        before, wall, after = time.monotonic(), time.time(), time.monotonic()
        if after - before < 1e-3:
            return wall - before + monotonic_ns / 1e9


def with_endings_of_vmms(record):
    """An agent with a full disk may end a move just before it is killed. The VMM has seen that."""
    moves = [entry for entry in record if entry["event"] == "migration"]
    for moved in (entry for entry in record if entry["event"] == "moved"):
        earlier = [m for m in moves if m["vm"] == moved["vm"] and m["sent"] < moved["time"]]
        last = max(earlier, key=lambda move: move["sent"], default=None)
        if last and not last["outcome"]:
            last.update(outcome="completed", time=moved["time"])
    return record


class Machine:
    """`config` adds to its agent's settings, and `guests` are options of Vmms.

    `record` gets what it sees, with wall times.
    """

    def __init__(self, rig, name, cell, rack, planners, memory, config=None, place=None, **guests):
        self.name, self.rack, self.record, self._planners = name, rack, [], planners
        self.place = place or Loopback()
        self.host = rig.host(
            name, {"link.listen": self.place.address, **(config or {})}, start=False
        )
        self.host.endpoint = Endpoint(name, self.place.address)
        self.host.wrapper = list(self.place.wrapper)
        self.vmms = Vmms(rig, self.host, self._note, **guests)
        self._memory, self._moves = memory, {}
        self._boot_id = self.host.directory / "boot_id"
        self._boot_id.write_text(str(uuid.uuid4()))
        self.host.config = {
            "fleet.planners": planners,
            "fleet.cell": cell,
            "fleet.rack": rack,
            "fleet.address": self.place.address,
            "fleet.memory": [f"{memory}:4KiB"],
            "fleet.boot_id_file": self._boot_id,
            "libvirt.run_dir": self.host.directory / "no-libvirt",
            "launcher.command": self.vmms.command,
            **self.host.config,
        }
        # Whoever restarts the agent holds this.
        self.power = threading.Lock()
        self._stopping = threading.Event()
        self._reboot_agent = None
        self.host.start()

    def _note(self, event, **details):
        # A guest's own clock is right even if this process was slow to hear of it. The wall clock
        # may be set later in the run, so the two are compared at once.
        now = _wall_time_of(details["at_ns"]) if "at_ns" in details else time.time()
        self.record.append(dict(event=event, host=self.name, time=now, **details))

    def ask(self, path):
        """Asks each planner until one decides, and returns its answer as fleetlock() does."""
        for planner in self._planners:
            sent = time.time()
            status, body = fleetlock(planner, self.host.config, path)
            self._note("fleetlock", path=path, sent=sent, status=status, vms=[*self.vmms.needed()])
            if status not in (0, 503):
                break
        return status, body

    def _remember_moves(self):
        """The record must not forget what a bad disk does."""
        for move in self.host.migrations():
            if move.outcome or not (move.id in self._moves and self._moves[move.id].outcome):
                self._moves[move.id] = move

    def restart_agent(self, disk="intact"):
        """Kills it, and starts another on a `disk` that is intact, "empty" or "full".

        A full disk lasts until the next restart, which finds the disk as it was before.
        """
        if self.host.process.alive:
            self._remember_moves()
        self.host.kill()
        state = self.host.config["state_dir"]
        if disk == "empty":
            shutil.rmtree(state)
        self.host.agent_wrapper = on_a_full_disk(state) if disk == "full" else []
        self.host.start()
        self.host.agent_wrapper = []

    def reboot(self, seconds=0):
        """Ends the agent and every VMM, as a real reboot would."""
        with self.power:
            self._note("reboot", vms=sorted(self.vmms.needed()))
            self.host.kill()
            self.host.kill_keepers()
            self.vmms.end_all()
            time.sleep(seconds)
            self._boot_id.write_text(str(uuid.uuid4()))
            self.host.start()
            self._note("up")

    def start_what_has_left(self):
        """Reboots as far as its own VMs allow, and starts a VM that it has sent away, as a
        supervisor would. Returns an entry for the record."""
        left = {e["vm"] for e in self.record if e["event"] == "moved"} - set(self.vmms.needed())
        entry = dict(event="second boot", host=self.name, vm=min(left, default=None), refusal="")
        if left:
            self.host.stop()
            shutil.rmtree(f"{self.host.vmm_socket}.left", ignore_errors=True)
            self.host.start()
            try:
                self.vmms.boot_afresh(entry["vm"], "2MiB")
            except RigError as refusal:
                entry["refusal"] = str(refusal).splitlines()[-1]
        return entry | {"time": time.time()}

    def start_reboot_agent(self, reboot_s):
        """Keeps asking for a turn, takes the first 2xx for permission, and reboots once."""

        def insist(path):
            while not self._stopping.wait(0.25):
                if self.ask(path)[0] // 100 == 2:
                    return True

        def run():
            self.place.enter()
            if insist("pre-reboot"):
                self.reboot(reboot_s)
                insist("steady-state")

        self._reboot_agent = threading.Thread(target=run, daemon=True)
        self._reboot_agent.start()

    def stop_reboot_agent(self):
        self._stopping.set()
        if self._reboot_agent:
            self._reboot_agent.join()

    def verify(self):
        """Has each of its VMs compare every byte, and records the answers."""
        for name, vmm in self.vmms.needed().items():
            report = vmm.verify()
            wrong = not report.get("identical") or report["bad_reads"] or report["double_runs"]
            self._note("verified", vm=name, right=not wrong)

    def testify(self, big_vm):
        """Ends its part in a rollout, and returns all that story.py wants to know of it."""
        self.stop_reboot_agent()
        self.verify()
        self._note(
            "host", rack=self.rack, bytes=parse_size(self._memory), big_vm=parse_size(big_vm)
        )
        record = list(self.record)
        self._remember_moves()
        for move in self._moves.values():
            if move.role == "source":
                sent = move.started_unix_ms / 1e3
                entry = dict(event="migration", host=self.name, sent=sent, time=sent + move.total_s)
                fields = ("vm", "peer", "outcome", "reason", "postcopy_s")
                record.append(entry | {field: getattr(move, field) for field in fields})
        return with_endings_of_vmms(record)
