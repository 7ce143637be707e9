"""What can happen to a move of Nova's. Each fault is a `with` around the whole move, and yields
what to do at its moment."""

import contextlib
import functools
import time
from collections.abc import Callable, Iterator
from typing import ContextManager, NamedTuple

from install.machine import Machine
from libvirt.domain import LoadedDomain
from rig import wait_until

from .cloud import SLOW_S, Cloud

Strike = Callable[[], object]


class Move(NamedTuple):
    site: Cloud
    guest: LoadedDomain
    source: Machine
    destination: Machine


class Fault(NamedTuple):
    name: str
    around: Callable[[Move], ContextManager[Strike]]
    # Nova may then lose track of the instance, whichever mover carries it.
    confuses_nova: bool = False
    reboots: bool = False


def _at_its_moment(strike: Callable[[Move], object]) -> Callable[[Move], ContextManager[Strike]]:
    return lambda move: contextlib.nullcontext(lambda: strike(move))


def _path_of_migration(move: Move) -> str:
    return f"{move.site.path_of(move.guest)}/migrations/{move.site.last_move(move.guest)['id']}"


def _abort(move: Move) -> None:
    move.site.nova(_path_of_migration(move), method="DELETE")


def force_complete(move: Move) -> None:
    move.site.nova(f"{_path_of_migration(move)}/action", {"force_complete": None})


def _reboot(move: Move) -> None:
    """Nova refuses while it moves the instance, so this comes at the first moment that it can."""
    path, order = f"{move.site.path_of(move.guest)}/action", {"reboot": {"type": "HARD"}}
    wait_until(lambda: not move.site.nova(path, order), "a hard reboot", SLOW_S, every=0.3)


def _cut(move: Move, seconds: int) -> None:
    move.site.b.run(f"ip link set eth0 down; sleep {seconds}; ip link set eth0 up")


def _kill(move: Move, unit: str, side: str) -> None:
    getattr(move, side).run(f"systemctl kill --kill-whom=main --signal=KILL {unit}")


def _stall_neutron(move: Move) -> None:
    move.site.a.run("systemctl kill -s STOP neutron; sleep 5; systemctl kill -s CONT neutron")


@contextlib.contextmanager
def _timeout(move: Move, action: str) -> Iterator[Strike]:
    """Nova multiplies it by the instance's gigabytes, and so acts after two or three seconds."""

    def configure(*lines: str) -> None:
        move.source.run(f"printf '%s\\n' [libvirt] {' '.join(lines)} >/etc/nova/lab.conf")
        move.source.run("systemctl kill --kill-whom=main --signal=HUP nova-compute")
        time.sleep(2)

    configure("live_migration_completion_timeout=1", f"live_migration_timeout_action={action}")
    yield lambda: None
    configure()


def _fault(name: str, strike: Callable[..., object], *arguments: object) -> Fault:
    return Fault(name, _at_its_moment(lambda move: strike(move, *arguments)))


NO_FAULT = _fault("no fault", lambda _: None)
_SIDES = ("source", "destination")
FAULTS = [
    _fault("abort", _abort),
    _fault("force-complete", force_complete),
    Fault("timeout that aborts", functools.partial(_timeout, action="abort")),
    Fault("timeout that forces", functools.partial(_timeout, action="force_complete")),
    _fault("hard reboot", _reboot)._replace(reboots=True),
    _fault("Neutron stalls for 5 s", _stall_neutron),
    _fault("cut of 2 s", _cut, 2),
    _fault("cut of 8 s", _cut, 8),
    # libvirt gives a connection up after 30 s.
    _fault("cut of 45 s", _cut, 45)._replace(confuses_nova=True),
    *(_fault(f"kill the {side}'s agent", _kill, "pageferry-agent", side) for side in _SIDES),
    *(
        _fault(f"kill the {side}'s nova-compute", _kill, "nova-compute", side)._replace(
            confuses_nova=True
        )
        for side in _SIDES
    ),
]
