"""A machine of the control plane: a member of etcd, and a planner."""

import argparse
import re
import time
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from fleet.control_plane import EtcdMember, Planner
from rig import PROGRAMS
from rig.certificates import Authority, tls_settings

from .boots import Boot

CELL = "east"


def make_certificates(folder: Path, hosts: dict[str, str], control: list[str]) -> None:
    """`hosts` has the address of each by its name, and `control` those of etcd and the planners."""
    folder.mkdir(parents=True, exist_ok=True)
    fleet, etcd = (Authority(PROGRAMS, folder / name) for name in ("fleet", "etcd"))
    for name, address in hosts.items():
        fleet.issue("host", name, [address])
    fleet.issue("planner", CELL, control)
    fleet.issue("operator", "alex")
    etcd.issue("host", "etcd", control)


def _rejoin(member: EtcdMember, others: list[EtcdMember]) -> None:
    """etcd's way for a member that has lost its disk. Either step may take effect unheard."""
    while True:
        for other in others:
            listed = other.ctl("member", "list").stdout
            if old := re.search(rf"^(\w+), \w+, {member.name},", listed, re.M):
                other.ctl("member", "remove", old[1])
            elif f"https://{member.address}:2380" in listed:
                return
            elif listed:
                other.ctl(
                    "member", "add", member.name, f"--peer-urls=https://{member.address}:2380"
                )
        time.sleep(1)


def run(options: argparse.Namespace) -> None:
    boot = Boot(options)
    places = {
        f"etcd-{number}": SimpleNamespace(address=address, wrapper=())
        for number, address in enumerate(options.planner)
    }
    tls = tls_settings(options.certs / "etcd", "etcd", table="etcd")
    members = [EtcdMember(boot.rig, name, places, tls, options.state_dir) for name in places]
    etcd: Any = members.pop(options.planner.index(options.address))
    settings = {
        "cell": CELL,
        "etcd.members": options.planner,
        **tls,
        **tls_settings(options.certs / "fleet", f"{CELL}.planner"),
    }
    planner: Any = Planner(boot.rig, "planner", etcd.place, settings)
    planner.start()
    if boot.has_lost_its_disk:
        _rejoin(etcd, members)
    etcd.start(joining=boot.record.boot > 1)
    while True:
        time.sleep(2)
        if not planner.process.alive:
            boot.record.note("exit", program="planner", status=planner.process.wait())
            planner.start()
        if not etcd.process.alive:
            boot.record.note("etcd failed", status=etcd.process.wait())
            etcd.start(joining=True)
