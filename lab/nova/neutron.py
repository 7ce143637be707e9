"""Counts the instances that Nova leaves in ERROR while Neutron is slow. It judges nothing."""

import collections
import contextlib
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from libvirt.postgres import PostgresDomain
from rig import wait_until

from .cloud import GUEST_MIB, SLOW_S, Cloud, Guest

# Each of Neutron's processes runs for a tenth of the time, as on a starved controller.
_STARVE = """pids=$(pgrep -f "^neutron-server|bin/neutron-server")
while :; do kill -STOP $pids; sleep 0.18; kill -CONT $pids; sleep 0.02; done"""


@contextlib.contextmanager
def slow_neutron(site: Cloud) -> Iterator[None]:
    (site.storage / "starve").write_text(_STARVE)
    site.control.run("systemd-run -q --unit starve bash /srv/lab/starve")
    try:
        yield
    finally:
        site.control.run("systemctl stop starve; systemctl kill -s CONT neutron-api")


def _shuttle(site: Cloud, guest: Guest, moves: int) -> list[str]:
    endings = []
    for _ in range(moves):
        site.start_move(guest)
        wait_until(lambda: site.is_at_rest(guest), "the move's end", SLOW_S, every=1)
        server, move = site.server(guest), site.moves_of(guest)[-1]
        fault = re.sub(r"[-0-9a-f]{36}|host-.", "X", server.get("fault", {}).get("message", ""))
        endings.append(f"{move['status']}, and {server['status']} {fault}")
        print(f"{guest.name}: {endings[-1]}", flush=True)
        if move["status"] != "completed":
            site.delete(guest)
            site.boot(guest, site.hosts[move["source_compute"]])
    return endings


def idle_guests(site: Cloud) -> list[Guest]:
    first = PostgresDomain(site, scale=1, mib=GUEST_MIB, name="idle-0", memory="small")
    return [first, *(site.twin_of(first, f"idle-{number}") for number in (1, 2))]


def count(site: Cloud, guests: list[Guest], moves: int) -> None:
    """The guests move side by side, and converge in precopy."""
    for guest, host in zip(guests, site.computes):
        site.boot(guest, host)
    since = site.control.run("date +@%s")
    with slow_neutron(site), ThreadPoolExecutor() as threads:
        each = threads.map(lambda guest: _shuttle(site, guest, moves // len(guests)), guests)
        tally = collections.Counter(ending for endings in each for ending in endings)
    log = site.control.run(f"journalctl -u neutron-api --since {since}")
    for status in re.findall(r'PUT \S+/activate HTTP/1.1" +status: (\d+)', log):
        tally[f"calls to activate a port that got {status}"] += 1
    print("", *(f"{number:5}  {what}" for what, number in tally.most_common()), sep="\n")
    for guest in guests:
        site.delete(guest)
