"""Plays all stations on this machine, each in a network namespace, and judges their records.

A power cut here kills a station's processes, so its disk keeps all that was written.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from fleet.places import Network
from rig import Rig, run_tool
from rig.process import Process

from .boots import wipe
from .freeze import freeze

_STATIONS = [sys.executable, "-m", "stations"]


class Machine:
    def __init__(self, rig: Rig, network: Network, name: str) -> None:
        self._rig, self.name, self.place = rig, name, network.place()
        self.address: str = self.place.address
        self.folder = rig.directory / name
        self._command: list[object] = []

    def spawn(self, *arguments: object) -> Process:
        command = [*self.place.wrapper, *_STATIONS, *arguments]
        return self._rig.adopt(Process(command, self._rig.directory / f"{self.name}.log"))

    def station(self, role: str, recorder: str) -> list[object]:
        flags = ["--name", self.name, "--recorder", recorder, "--spool", self.folder / "spool"]
        return [role, *flags, "--certs", self._rig.directory / "certs"]

    def install(self, role: str, recorder: str, *more: object) -> None:
        self._command = [*self.station(role, recorder), "--address", self.address, *more]
        self._command += ["--state-dir", self.folder / "state", "--run-dir", self.folder / "run"]
        self.power_on()

    def power_on(self) -> None:
        self.spawn(*self._command)

    def cut_power(self) -> None:
        """Kills all that is in its network, but for what holds that."""
        ours = os.readlink(self.place.file)
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
                with contextlib.suppress(OSError):
                    if pid != self.place.pid and os.readlink(f"/proc/{pid}/ns/net") == ours:
                        os.kill(pid, number)


def _start_fleet(rig: Rig, network: Network, desk: Machine) -> tuple[list[Machine], list[object]]:
    control = [Machine(rig, network, f"control-{number}") for number in range(3)]
    hosts = [Machine(rig, network, f"host-{number}") for number in range(6)]
    planners = [f"--planner={machine.address}" for machine in control]
    names = [f"--host={host.name}={host.address}" for host in hosts]
    subprocess.run([*_STATIONS, "certs", rig.directory / "certs", *names, *planners], check=True)
    for machine in control:
        machine.install("control", desk.address, *planners)
    for number, host in enumerate(hosts):
        flags = [f"--rack=rack-{number % 3}", "--ops-per-s=500", "--set=link.max_rate=0.2Gbit"]
        flags += [name.replace("--host", "--peer") for name in names]
        host.install("fleet-host", desk.address, *planners, *flags, "--set=threads.realtime=false")
    operator = [*desk.station("fleet-operator", desk.address), *planners, f"--hosts={len(hosts)}"]
    return control + hosts, operator


def _start_cloud(rig: Rig, network: Network, desk: Machine) -> tuple[list[Machine], list[object]]:
    hosts = [Machine(rig, network, f"host-{number}") for number in range(3)]
    names = [f"--host={host.name}={host.address}" for host in hosts]
    subprocess.run([*_STATIONS, "certs", rig.directory / "certs", *names], check=True)
    shared = [*names, f"--kit={rig.directory}/kit"]
    for host in hosts:
        host.install("libvirt-host", desk.address, *shared, "--set=link.max_rate=0.4Gbit")
    return hosts, [*desk.station("libvirt-operator", desk.address), *shared]


def _cause_faults(network: Network, machines: list[Machine], options: argparse.Namespace) -> None:
    dice, calm = random.Random(options.seed), time.monotonic() + options.seconds
    time.sleep(20)
    while time.monotonic() < calm - 20:
        machine = dice.choice(machines)
        fault = dice.choice(["partition", "power cut", "power cut", "emptied disk"])
        print(f"{fault} of {machine.name}", flush=True)
        if fault != "partition":
            moment = dice.choice(["paused", "resumed", "completed"])
            freeze(machine.name, machine.folder / "spool", [moment], seconds=10)
        network.cut_off([machine.place])
        if fault != "partition":
            machine.cut_power()
        time.sleep(8)
        if fault == "emptied disk":
            wipe(machine.folder / "state", machine.folder / "spool")
        network.heal([machine.place])
        if fault != "partition":
            machine.power_on()
        time.sleep(12)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m stations.rehearsal", description=__doc__)
    parser.add_argument("run", choices=["fleet", "libvirt"])
    parser.add_argument("--seconds", type=int, default=120, help="for how long faults come [120]")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a folder that gets the records and the logs")
    options = parser.parse_args()
    with Rig() as rig:
        if options.run == "libvirt":
            # What it downloads has to come before the private network.
            subprocess.run([*_STATIONS, "kit", rig.directory / "kit"], check=True)
        network = Network(rig)
        desk, records = Machine(rig, network, "desk"), rig.directory / "records"
        desk.spawn("recorder", records, "--address", desk.address)
        machines: list[Machine] = []
        try:
            start = _start_fleet if options.run == "fleet" else _start_cloud
            machines, command = start(rig, network, desk)
            operator = desk.spawn(*command, "--seconds", options.seconds, "--seed", options.seed)
            _cause_faults(network, machines, options)
            if operator.wait(timeout=None) != 0:
                raise operator.failure("has failed")
        finally:
            for machine in [desk, *machines]:
                machine.cut_power()
            if options.keep:
                unwanted = shutil.ignore_patterns("run", "state", "certs", "kit", "ceph")
                shutil.copytree(rig.directory, options.keep, ignore=unwanted, dirs_exist_ok=True)
        return subprocess.run([*_STATIONS, "judge", records]).returncode


if __name__ == "__main__":
    run_tool(main)
