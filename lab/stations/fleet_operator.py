"""An operator who runs one rollout after another, meddles, and records each command."""

import argparse
import json
import random
import subprocess
import time
from typing import Any

from rig import PROGRAMS
from rig.certificates import tls_settings
from rig.host import write_toml

from .control import CELL
from .record import Record

MAX_OUT_PER_CELL, MAX_OUT_PER_RACK = 3, 1
_NO_PLANNER = 3
_DOUBT_S = 90


class FleetOperator:
    def __init__(self, options: argparse.Namespace) -> None:
        options.spool.mkdir(parents=True, exist_ok=True)
        self._options, self._dice = options, random.Random(options.seed)
        self._record = Record(options.name, options.spool, options.recorder)
        self._file = options.spool / "fleet.toml"
        planners = [f"{CELL}={address}" for address in options.planner]
        tls = tls_settings(options.certs / "fleet", "alex.operator")
        write_toml(self._file, {"planners": planners, **tls})
        self._rollouts, self._last_sure = 0, time.monotonic()
        self._deadline = time.monotonic() + options.seconds + options.patience

    def run(self) -> None:
        """Meddles for `--seconds`, and then lets the last rollout end."""
        limits = dict(per_cell=MAX_OUT_PER_CELL, per_rack=MAX_OUT_PER_RACK)
        self._record.note("boot", role=self._options.role, **limits)
        calm = time.monotonic() + self._options.seconds
        while len(hosts := self._try("hosts")[1].get("hosts", [])) < self._options.hosts:
            time.sleep(1)
        self._order("accept-intent")
        self._start()
        while time.monotonic() < self._deadline:
            if self._tend(10):
                if time.monotonic() > calm:
                    break
                self._start()
            elif time.monotonic() < calm:
                habit = self._dice.choice([self._cordon, self._cordon, self._drain, self._pause])
                habit(self._dice.choice(sorted(host["name"] for host in hosts)))
        self._record.note("end")
        time.sleep(self._options.linger)
        self._record.close()

    def _try(self, line: str, seconds: int = 60) -> tuple[int, dict[str, Any]]:
        command = ["timeout", "--preserve-status", "--signal=INT", str(seconds)]
        command += [str(PROGRAMS / "pageferry"), *line.split(), "--json", "--patience", "5s"]
        since = time.monotonic()
        done = subprocess.run([*command, "--fleet", self._file], capture_output=True, text=True)
        printed = [reply for reply in map(json.loads, done.stdout.splitlines())]
        reply = [{}, *(reply for reply in printed if "error" not in reply)][-1]
        details = dict(line=line, exit=done.returncode, reply=reply, error=done.stderr)
        self._record.note("command", since=since, **details)
        return done.returncode, reply

    def _order(self, line: str) -> int:
        """Repeats it until a planner has decided."""
        while (status := self._try(line)[0]) == _NO_PLANNER and time.monotonic() < self._deadline:
            self._look()
        return status

    def _look(self) -> str:
        """Returns the rollout's state, and starts a cell that has stopped for good."""
        self._try("hosts")
        status = self._try("rollout status")[1]
        if not status.get("doubt"):
            self._last_sure = time.monotonic()
        elif time.monotonic() > self._last_sure + _DOUBT_S:
            self._try("accept-intent")
        time.sleep(1)
        return "" if status.get("doubt") else status.get("rollout", {}).get("state", "")

    def _tend(self, looks: int, resuming: bool = True) -> bool:
        """Returns whether the rollout is done."""
        for _ in range(looks):
            state = self._look()
            if state == "STATE_DONE" and resuming:
                return True
            if state == "STATE_PAUSED" and resuming:
                self._order("rollout resume")
        return False

    def _start(self) -> None:
        self._rollouts += 1
        limits = f"--max-out-per-cell {MAX_OUT_PER_CELL} --max-out-per-rack {MAX_OUT_PER_RACK}"
        line = f"rollout start --detach --name r{self._rollouts} {limits}"
        if self._order(line):
            self._order(line)  # It is refused once after a loss that no status has shown.

    def _cordon(self, host: str) -> None:
        self._order(f"cordon {host}")
        self._tend(15)
        self._order(f"uncordon {host}")

    def _drain(self, host: str) -> None:
        self._try(f"drain {host}", seconds=20)
        self._tend(3)
        self._order(f"uncordon {host}")

    def _pause(self, _host: str) -> None:
        self._order("rollout pause")
        self._tend(10, resuming=False)
