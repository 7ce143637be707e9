"""What can happen to a move of Nova's. Each fault is a `with` around the whole move, and yields
what to do at its moment."""

import contextlib
import functools
import time
from collections.abc import Callable, Iterator
from typing import ContextManager, NamedTuple

from libvirt.domain import LoadedDomain
from rig import RigError, wait_until

from .cloud import ENDINGS, HOST, SLOW_S, Cloud
from .hosts import Host

Strike = Callable[[], object]


class Move(NamedTuple):
    site: Cloud
    guest: LoadedDomain
    source: Host
    destination: Host


class Fault(NamedTuple):
    name: str
    around: Callable[[Move], ContextManager[Strike]]
    # Nova may then lose track of the instance, whichever mover carries it.
    confuses_nova: bool = False
    reboots: bool = False
    is_harmless: bool = False  # The move has to complete.


def _abort(move: Move) -> None:
    move.site.nova(move.site.path_of_move(move.guest), method="DELETE")


def _force_complete(move: Move) -> None:
    move.site.force_complete(move.guest)


def _reboot(move: Move) -> None:
    """Nova refuses while it moves the instance, so this comes at the first moment that it can."""
    path, order = f"{move.site.path_of(move.guest)}/action", {"reboot": {"type": "HARD"}}
    wait_until(lambda: not move.site.nova(path, order), "a hard reboot", SLOW_S, every=0.3)


def _evacuate(move: Move) -> None:
    """The destination loses power as soon as it has the instance, which is then rebuilt on the
    host that it has just left."""
    site, guest, source, destination = move
    wait_until(lambda: site.is_at_rest(guest), "the move's end", SLOW_S, every=0.2)
    destination.cut_power()
    (service,) = site.nova(f"/os-services?host={destination.name}")["services"]
    site.nova(f"/os-services/{service['id']}", {"forced_down": True}, "PUT")

    def is_evacuated() -> bool:
        """The instance loses its task first, then gets its new host, and then the record ends."""
        move = site.moves_of(guest)[-1]
        return move["migration_type"] == "evacuation" and move["status"] in ("done", *ENDINGS)

    try:
        if refusal := site.nova(
            f"{site.path_of(guest)}/action", {"evacuate": {"host": source.name}}
        ):
            raise RigError(f"Nova will not evacuate it: {refusal}")
        wait_until(is_evacuated, "the evacuation", SLOW_S, every=1)
    finally:
        destination.power_on()
    if site.server(guest)[HOST] != source.name:
        site.nova(f"/os-services/{service['id']}", {"forced_down": False}, "PUT")
        raise RigError(f"the evacuation has failed: {site.fault_of(guest)}")

    def is_cleaned_up() -> bool:
        return bool(site.moves_of(guest)[-1]["status"] == "completed")

    wait_until(is_cleaned_up, "nova-compute to delete its copy", SLOW_S, every=1)
    site.nova(f"/os-services/{service['id']}", {"forced_down": False}, "PUT")
    # With RBD, Nova leaves that folder, and would refuse to move the instance there again.
    destination.run(f"rm -rf /var/lib/nova/instances/{site.server(guest)['id']}")


def _cut(move: Move, seconds: int) -> None:
    move.destination.network.ip("link set eth0 down")
    time.sleep(seconds)
    move.destination.network.ip("link set eth0 up")


def _kill(move: Move, unit: str, side: str) -> None:
    getattr(move, side).run(f"systemctl kill --kill-whom=main --signal=KILL {unit}")


def _kill_planner(move: Move) -> None:
    move.site.control.run("systemctl kill --signal=KILL pageferry-planner")


@contextlib.contextmanager
def _without_planner(move: Move) -> Iterator[Strike]:
    """It is gone for long enough that every host has missed it, and is back at the moment."""
    move.site.control.run("systemctl stop pageferry-planner; sleep 4")
    yield lambda: move.site.control.run("systemctl start pageferry-planner")


@contextlib.contextmanager
def _timeout(move: Move, action: str) -> Iterator[Strike]:
    """Nova multiplies it by the instance's gigabytes, and so acts after two or three seconds."""

    def configure(*lines: str) -> None:
        move.source.run(f"printf '%s\\n' [libvirt] {' '.join(lines)} >/etc/nova/lab.conf")
        move.source.run("systemctl kill --kill-whom=main --signal=HUP nova-compute")
        time.sleep(2)

    configure("live_migration_completion_timeout=1", f"live_migration_timeout_action={action}")
    try:
        yield lambda: None
    finally:
        configure()


def _fault(name: str, strike: Callable[..., object], *arguments: object, **traits: bool) -> Fault:
    return Fault(
        name, lambda move: contextlib.nullcontext(lambda: strike(move, *arguments)), **traits
    )


_SIDES = ("source", "destination")
# These do not depend on the moment.
WHOLE = [
    _fault("no fault", lambda _: None, is_harmless=True),
    Fault("timeout that aborts", functools.partial(_timeout, action="abort")),
    Fault(
        "timeout that forces",
        functools.partial(_timeout, action="force_complete"),
        is_harmless=True,
    ),
    _fault("hard reboot", _reboot, reboots=True),
    _fault("evacuation", _evacuate, reboots=True),
]
TIMED = [
    _fault("abort", _abort),
    _fault("force-complete", _force_complete, is_harmless=True),
    _fault("cut of 2 s", _cut, 2),
    _fault("cut of 8 s", _cut, 8),
    # libvirt gives a connection up after 30 s.
    _fault("cut of 45 s", _cut, 45, confuses_nova=True),
    _fault("kill the planner", _kill_planner, is_harmless=True),
    *(_fault(f"kill the {side}'s agent", _kill, "pageferry-agent", side) for side in _SIDES),
    *(
        _fault(f"kill the {side}'s nova-compute", _kill, "nova-compute", side, confuses_nova=True)
        for side in _SIDES
    ),
]
# The guest outruns the link, so it reaches no switchover without a planner.
UNTIL_PRECOPY = Fault("no planner until", _without_planner, is_harmless=True)
