"""Shows that the checks can fail, on a guest that has just moved."""

import mmap
import time
from collections.abc import Callable
from typing import Any

from .. import verdicts
from .clients import Breach


def _alarm(check: Callable[[], object]) -> str:
    try:
        check()
    except Breach as breach:
        return str(breach)
    return ""


def run(trial: Any) -> int:
    def inspect() -> str:
        return _alarm(lambda: trial.inspect(was_reset=False))

    def flip_a_bit(qemu: Any) -> None:
        with open(f"/proc/self/fd/{qemu.memory[0].fileno()}", "r+b") as file:
            with mmap.mmap(file.fileno(), 0) as memory:
                memory[len(memory) // 2] ^= 1

    while not trial.counts["completed"]:
        trial.move()
    results = [("a sound move raises no alarm", not inspect())]

    trial.history.append(forged := dict(type="confirmed", client="x", key=0, old=7))
    results.append(("P67 is broken by a value that nobody wrote", "P67" in inspect()))
    trial.history.remove(forged)

    left = next(qemu for qemu in trial.qemus if qemu.gone_at)
    now = time.time()
    left.events += [(now, dict(event="RESUME")), (now + 0.1, dict(event="STOP"))]
    results.append(("P69 is broken if the old QEMU has run again", "P69" in inspect()))
    del left.events[-2:]

    trial.owner.ask("migrate-set-parameters", downtime_limit=77)
    results.append(("P70 is broken by a setting that has changed", "P70" in inspect()))
    trial.owner.ask("migrate-set-parameters", downtime_limit=trial.found[1]["downtime-limit"])

    trial.before_comparing, alarm = flip_a_bit, ""
    compared = trial.counts["compared"]
    while not alarm and trial.counts["compared"] == compared:
        alarm = _alarm(trial.move)
    results.append(("P71 is broken by one flipped bit", "P71" in alarm))
    return verdicts.tell(results)
