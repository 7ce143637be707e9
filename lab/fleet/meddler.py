"""A restless operator, who meddles with a rollout and records each command. It judges nothing."""

import itertools
import json
import signal
import subprocess
import time

from rig.process import PATIENCE_S

NO_PLANNER = 3


class Operator:
    """`file` is a fleet.toml with an operator's certificate, and `host_file` one with a host's."""

    def __init__(self, programs, file, host_file, dice, max_out_per_cell, max_out_per_rack):
        self.record = []
        self._program, self._dice = programs / "pageferry", dice
        self._files = {"operator": file, "host": host_file}
        self._limits = dict(max_out_per_cell=max_out_per_cell, max_out_per_rack=max_out_per_rack)
        # The faults would rightly make it pause itself.
        self._start = "rollout start --detach --name audit --max-failures 100 --max-fault-p99 1h"
        self._start += "".join(f" --{k.replace('_', '-')} {n}" for k, n in self._limits.items())

    def _run_once(self, line, who, interrupt):
        command = [self._program, *line.split(), "--json", "--fleet", self._files[who]]
        sent, first = time.time(), b""
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        with subprocess.Popen(command, **pipes) as cli:
            if interrupt:
                first = cli.stdout.readline()
                cli.send_signal(signal.SIGINT)
            output, error = cli.communicate(timeout=5 * PATIENCE_S)
        printed = map(json.loads, (first + output).splitlines())
        reply = [{}, *(line for line in printed if "error" not in line)][-1]
        entry = dict(event="command", line=line, who=who, interrupted=interrupt, sent=sent)
        entry.update(time=time.time(), exit=cli.returncode, reply=reply, error=error.decode())
        self.record.append(entry)
        return entry

    def _run(self, line, who="operator", interrupt=False):
        """Tries until a planner has decided, and returns the last of its answers."""
        while (entry := self._run_once(line, who, interrupt))["exit"] == NO_PLANNER:
            pass
        return entry["reply"]

    def _watch(self, seconds):
        """Keeps looking, and returns whether the rollout is done."""
        for _ in range(seconds):
            time.sleep(1)
            self._run("hosts")
            status = self._run("rollout status")
        return status["rollout"]["state"] == "STATE_DONE"

    def _put_back(self, host):
        """The rollout may have ended without it, as it does without any host that is cordoned."""
        self._run(f"uncordon {host}")
        self._run(self._start)

    def _cordon(self, host):
        self._run(f"cordon {host}")
        self._watch(6)
        self._run(f"cordon {host}")
        self._put_back(host)

    def _drain(self, host):
        self._run(f"drain {host} --dry-run")
        self._run(f"drain {host} --detach")
        self._run(f"drain {host}", interrupt=True)
        self._watch(1)
        self._run(f"drain {host} --deadline 20s")
        self._watch(2)
        self._put_back(host)

    def _pause(self, _host):
        self._run("rollout pause")
        self._watch(6)
        self._run("rollout pause")
        self._run(self._start)
        self._watch(1)
        self._run("rollout resume")
        self._run("rollout resume")

    def _abort(self, _host):
        self._run("rollout abort")
        self._watch(4)
        self._run("rollout abort")
        self._run(self._start)

    def _uncordon_those_that_are_out(self, _host):
        for host in self._run("rollout status")["out"]:
            self._run(f"uncordon {host['name']}")

    def _pose_with_a_hosts_certificate(self, host):
        for line in (f"drain {host} --detach", "rollout abort", "hosts"):
            self._run(line, who="host")

    def roll(self, seconds):
        """Starts a rollout, and meddles until it is done or that time has passed."""
        deadline = time.time() + seconds
        self.record.append(dict(event="limits", time=time.time(), **self._limits))
        self._run(self._start)
        habits = [self._cordon, self._drain, self._pause, self._abort]
        habits += [self._uncordon_those_that_are_out, self._pose_with_a_hosts_certificate]
        for habit in itertools.cycle(self._dice.sample(habits, len(habits))):
            if self._watch(5) or time.time() > deadline:
                return
            habit(self._dice.choice(self._run("hosts")["hosts"])["name"])
