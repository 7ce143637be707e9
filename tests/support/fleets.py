"""What the tests of a fleet's orders and answers share."""

import contextlib
import os
import select
import socket
import threading
import time
from pathlib import Path

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import RigError, wait_until
from rig.process import Process

CELL = "east"
ROLLOUT = ["rollout", "start", "--name", "june", "--max-fault-p99", "1h"]
SEES_EVERY_PROCESS = pytest.mark.skipif(
    os.stat("/proc/self/ns/pid").st_ino != 0xEFFFFFFC,
    reason="in a container an agent has to take every lock for a VMM's",
)


def start_fleet(rig, vms, **configs):
    """`vms` names each host's VMs, and `configs` has its settings. A host has room for four."""
    plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths)
    where = (plane.addresses(CELL), "64MiB")
    machines = [Machine(rig, it, CELL, f"rack-{it}", *where, configs.get(it)) for it in vms]
    for machine in machines:
        for vm in vms[machine.name]:
            machine.vmms.boot(vm, "16MiB")
    plane.await_hosts(len(vms))
    count = sum(map(len, vms.values()))
    wait_until(lambda: sum(h["vms"] for h in plane.hosts().values()) == count, "VMs", every=0.2)
    return plane, *machines


def fake_domain(rig, run_dir, name):
    """It is only libvirt's two files, and a process that looks like a QEMU with 16 MiB."""
    run_dir.mkdir(exist_ok=True)
    script = "setpriv --pdeathsig KILL sleep 900; exit"
    qemu = rig.adopt(Process(["sh", "-c", script, "-m", "16"], os.devnull))
    wait_until(lambda: b"\0-m\0" in Path(f"/proc/{qemu.pid}/cmdline").read_bytes(), "a QEMU")
    (run_dir / f"{name}.pid").write_text(str(qemu.pid))
    (run_dir / f"{name}.xml").touch()


def refusal(machine):
    """Why a planner that hears the host's agent will not let it reboot."""

    def ask():
        status, body = machine.ask("pre-reboot")
        assert status != 200
        return status == 409 and "not reporting" not in body and body

    return wait_until(ask, "a refusal", every=0.2)


def happens(condition, seconds):
    """Whether it comes true in that time. Use it for what must not, or may be tried again."""
    with contextlib.suppress(RigError):
        return bool(wait_until(condition, "", seconds, every=0.1))
    return False


def await_grant(machine):
    wait_until(lambda: machine.ask("pre-reboot")[0] == 200, "a grant", every=0.2)


def give_back(machine):
    wait_until(lambda: machine.ask("steady-state")[0] == 200, "the lock to go back", every=0.2)


def patch(machine):
    await_grant(machine)
    machine.reboot()
    give_back(machine)


def status(plane):
    return plane.ask("rollout", "status")[0]


def fail_over(plane, meanwhile=lambda: None):
    for planner in plane.planners[CELL]:
        planner.kill()
    meanwhile()
    for planner in plane.planners[CELL]:
        planner.start()
    plane.ask("hosts")


class Forwarder:
    """Passes the connections of one port on. While `flowing` is clear, it holds all that a caller
    sends after that many `round_trips`, as a network that drops packets for a while does."""

    def __init__(self, address, to, port, round_trips=1):
        self.flowing, self._to, self._round_trips = threading.Event(), (to, port), round_trips
        self.flowing.set()
        self._listener = socket.create_server((address, port))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near, _ = self._listener.accept()
            threading.Thread(target=self._carry, args=[near], daemon=True).start()

    def _carry(self, near):
        with contextlib.suppress(OSError), near, socket.create_connection(self._to) as far:
            answers, spoke = 0, near
            while True:
                ready = select.select([near, far], [], [])[0][0]
                if ready is near and answers >= self._round_trips and not self.flowing.is_set():
                    self.flowing.wait()
                    return self._deliver_late(near, far)
                answers, spoke = answers + (ready is far and spoke is near), ready
                if not (data := ready.recv(1 << 16)):
                    return time.sleep(1)
                (far if ready is near else near).sendall(data)

    def _deliver_late(self, near, far):
        """After a timeout TCP sends one segment, and the next when that is acknowledged."""
        with near.makefile("rb") as held:
            while header := held.read(5):
                far.sendall(header + held.read(int.from_bytes(header[3:], "big")))
                time.sleep(0.05)
        time.sleep(1)


class SlowToConnect:
    """Leads to a server, at another port of its address. A new connection waits for `delay_s`, and
    is closed while `is_cut`."""

    def __init__(self, host, port):
        self.delay_s, self.open, self._to = 0, set(), (host, port)
        self.is_cut = False
        self._listener = socket.create_server((host, 0))
        self.address = f"{host}:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near, _ = self._listener.accept()
            if self.is_cut:
                near.close()
                continue
            self.open.add(near)
            threading.Thread(target=self._carry, args=[near], daemon=True).start()

    def _carry(self, near):
        time.sleep(self.delay_s)
        with contextlib.suppress(OSError), near, socket.create_connection(self._to) as far:
            while data := (ready := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                (far if ready is near else near).sendall(data)
        self.open.remove(near)
