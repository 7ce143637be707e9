"""The faults of the shape `supervised`. Each takes the move, its dice, and a length of time."""

import random
import time
from typing import Any

from .world import until


def trouble_storage(move: Any, rnd: random.Random, gap: float) -> None:
    with move.vm.storage.troubled():
        time.sleep(gap + 0.1)


def back_up(move: Any, rnd: random.Random, gap: float) -> None:
    move.vm.storage.back_up(gap + 0.3)


def restart_vmm(move: Any, rnd: random.Random, gap: float) -> None:
    """As a supervisor does once the source's VMM has exited. Often an agent is down just then."""
    if not until(lambda: not move.leaving.alive, 1):
        return
    if host := rnd.choice([None, move.source, move.to]):
        disk = rnd.choice([None, "old", "empty", "damaged"])
        host.restart(disk=disk, meanwhile=lambda: _boot(move, move.source))
    _boot(move, move.source)


def fail_over(move: Any, rnd: random.Random, gap: float) -> None:
    """On any host, since the fence has to refuse it."""
    if move.vm.is_fenced and move.there("runs"):
        _boot(move, rnd.choice(move.world.hosts))


def shut_down(move: Any, rnd: random.Random, gap: float) -> None:
    for guest in (move.leaving, *move.waiting):
        guest.power_off()


def _boot(move: Any, host: Any) -> None:
    if move.managed:  # Its manager has to prevent that.
        return
    fresh = move.vm.boot_a_namesake(host)
    move.is_booted_afresh |= bool(fresh.has("attached"))
    move.world.note("second_boot", move=move.number, host=host.name, g=fresh.pid)
    fresh.end("done")


FAULTS = {f.__name__: f for f in (trouble_storage, back_up, restart_vmm, fail_over, shut_down)}
