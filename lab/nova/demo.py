"""Follows docs/openstack.md on a real Nova, and so drains a host of three busy instances."""

import json
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from libvirt.domain import Domain, LoadedDomain
from libvirt.postgres import Pgbench, PostgresDomain
from qemu.client import Client
from rig import Rig, RigError, wait_until
from rig.units import MiB

from .cloud import DOMAIN, GUEST_MIB, HOST, SLOW_S, TASK, Cloud, cloud

Window = tuple[float, float]


def _say(text: str = "") -> None:
    print(text, flush=True)


def _await_nova(site: Cloud, guest: Domain, host: str) -> Window:
    """Returns when Nova began and ended its latest move, once it has the instance running there."""

    def settled() -> Any:
        is_over = site.last_move(guest)["status"] != "running"
        server = site.server(guest)
        return is_over and not server[TASK] and server

    server = wait_until(settled, f"Nova to be done with {guest.name}", timeout=SLOW_S, every=1)
    if (server["status"], server[HOST]) != ("ACTIVE", host):
        fault = server.get("fault", {}).get("message", "")
        raise RigError(f"Nova does not have {guest.name} running on {host}. {fault}")
    move = site.last_move(guest)
    began, ended = (datetime.fromisoformat(f"{move[at]}Z") for at in ("created_at", "updated_at"))
    return began.timestamp(), ended.timestamp() + 1  # Its record has whole seconds.


def _move(site: Cloud, guest: Domain, *hosts: str) -> list[Window]:
    windows = []
    for host in hosts:
        time.sleep(1)  # So that no two windows overlap.
        site.start_move(guest)
        windows.append(_await_nova(site, guest, host))
    return windows


def _check_move(site: Cloud, guest: Domain) -> Any:
    """Returns the source's account of a move, which must have been pageferry's."""
    _await_nova(site, guest, "host-b")
    name = site.server(guest)[DOMAIN]
    _say(f"\n{guest.name}: {site.a.run(f'pageferry status {name}')}")
    move = json.loads(site.a.run(f"pageferry --json status {name}"))
    if (move["mover"], move["outcome"]) != ("MOVER_PAGEFERRY", "OUTCOME_COMPLETED"):
        raise RigError(f"pageferry has not carried {guest.name}")
    if site.b.run(f"virsh domstate {name}") != "running":
        raise RigError(f"{guest.name} does not run where Nova says")
    return move


def _check_reboot(site: Cloud) -> None:
    if left := site.a.run("virsh list --all --name"):
        raise RigError(f"host-a still has {left}")
    _say("\nhost-a is granted its reboot, gives that back, and returns to service in Nova.")
    for request in ("pre-reboot", "steady-state"):
        site.a.wait_for(f"bash openstack.sh fleetlock {request}")
    site.a.run("pageferry uncordon host-a")
    site.await_hosts()


def drain(site: Cloud, round_trips: int) -> None:
    _say("\nBuilding the guests: one outruns the link, one runs PostgreSQL, and one is small.")
    # Their flavour gives them huge pages.
    storm = LoadedDomain(site, "storm", load_mib=64, memory="small")
    database = PostgresDomain(site, scale=1, mib=GUEST_MIB, name="database", memory="small")
    small = LoadedDomain(site, "small", load_mib=1, disk_mib=1, memory="small")

    _say("The database starts on host-b before that is adopted, and QEMU moves it to and fro.")
    site.boot(database, site.b)
    pgbench = Pgbench(database, clients=2)
    pgbench.await_transactions(100)
    qemus = _move(site, database, *["host-a", "host-b"] * round_trips)
    site.follow("openstack.md", 1)
    site.await_hosts()
    _say("\nIt comes onto pageferry by one more move of QEMU's own.")
    _move(site, database, "host-a")
    site.follow("openstack.md", 2, 3)
    site.start_cell()
    _say("\nNow pageferry moves it to and fro.")
    ours = _move(site, database, *["host-b", "host-a"] * round_trips)

    for guest in (storm, small):
        site.boot(guest, site.a)
    with Client(site):
        site.follow("openstack.md", 4)
        moves = {guest: _check_move(site, guest) for guest in (storm, database, small)}
    drained = [_await_nova(site, database, "host-b")]
    if not moves[storm]["postcopy_s"]:
        raise RigError("the instance that outruns the link has moved without postcopy")
    for guest in (storm, small):
        guest.audit()
    _check_reboot(site)
    total = pgbench.finish()

    _say("\nThe longest that pgbench waited for a transaction in each move, in ms:")
    for mover, windows in {"QEMU's own": qemus, "pageferry": ours, "the drain": drained}.items():
        _say(f"  {mover:12}" + "".join(f"{max(pgbench.latencies_ms(*it)):7.0f}" for it in windows))
    _say(f"\nOK: host-a was emptied, no connection broke, and all {total:,} commits are stored.")


def run(packages: Path, round_trips: int, keep_logs: str | None) -> None:
    with Rig(keep_logs=keep_logs) as rig:
        # The instances move one at a time.
        if not rig.reserve(2 * MiB, 4 * GUEST_MIB * MiB):
            raise RigError("this machine cannot spare 1 GiB of huge pages")
        with cloud(rig, packages) as site:
            site.start_agents()
            site.start_openstack()
            drain(site, round_trips)
