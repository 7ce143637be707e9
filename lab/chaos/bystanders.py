"""What else goes on during a round: scrapes, dry runs, reports, new certificates and balloons."""

import contextlib
import http.client
import json
import random
import signal
import time

from rig import ApiError, RigError
from rig.certificates import Authority

_METRICS_PORT = 7422
_VERDICTS = ("certificates replaced", "keeping the old certificates")


class Bystanders:
    """Each of errands() is to be run again and again, on a thread of its own."""

    def __init__(self, record, moves, links, victims, seed):
        self._record, self._moves, self._links, self._victims = record, moves, links, victims
        self._rng = random.Random(seed)

    def errands(self):
        """A function returns False when it has no more to do."""
        for host in self._victims:
            yield lambda host=host: self._scrape(host)
            yield lambda host=host: self._renew_certificate(host)
        for move in self._moves:
            yield lambda move=move: self._dry_run(move)
            yield lambda move=move: self._report(move)
            yield lambda move=move: self._balloon(move)

    def _scrape(self, host):
        asked = dict(host=host.name, asked_ns=time.monotonic_ns())
        connection = http.client.HTTPConnection(host.endpoint.address, _METRICS_PORT, timeout=60)
        try:
            with contextlib.closing(connection):
                connection.request("GET", "/metrics")
                lines = connection.getresponse().read().decode().splitlines()
        except (OSError, http.client.HTTPException) as error:
            return self._record.add("scrape", **asked, error=repr(error))
        samples = (line.rpartition(" ") for line in lines if line[0] != "#")
        kept = ("_total", "_count", "process_start_time_seconds")
        series = {n: float(v) for n, _, v in samples if n.partition("{")[0].endswith(kept)}
        return self._record.add("scrape", **asked, series=series)

    def _renew_certificate(self, host):
        if not host.tls:
            return False
        time.sleep(self._rng.uniform(0, 0.4))
        # An agent that starts must find both files, and cannot be asked to reload before it has.
        with self._victims[host].turn:
            issue_certificate(host, self._links[host])
            verdict = _reload(host)
        return self._record.add("reload", host=host.name, verdict=verdict)

    def _dry_run(self, move):
        """It asks whichever host may have the VM just now."""
        here, there = self._rng.sample(list(move.hosts.values()), 2)
        asked = dict(host=here.name, vm=move.vm.name, memory=move.vm.memory)
        asked["asked_ns"] = time.monotonic_ns()
        try:
            reply = here.dry_run(move.vm.name, self._links[there], sample_s=0.02)
        except ApiError as error:
            return self._record.add("dry_run", **asked, error=error.code, message=error.message)
        fields = "fits obstacles memory_bytes total_s".split()
        return self._record.add("dry_run", **asked, reply={f: getattr(reply, f) for f in fields})

    def _report(self, move):
        host = self._rng.choice(list(move.hosts.values()))
        result = host.cli("report", move.id, "--output", "-")
        is_whole = result.stdout.rstrip().endswith("</html>")
        about = dict(code=result.returncode, is_whole=is_whole, message=result.stderr)
        return self._record.add("report", host=host.name, of=move.id, **about)

    def _balloon(self, move):
        vm, guest = move.vm, move.guests["source"]
        unused = int(vm.memory * max(group["range"][1] for group in vm.spec["groups"]))
        page = vm.page_bytes if vm.backing == "hugetlb" else 4096
        if unused + page > vm.memory:
            return False
        do, read = self._rng.choice(("punch", "punch", "refill")), self._rng.random() < 0.7
        try:
            guest.ask(do, offset=self._rng.randrange(unused, vm.memory, page), read=read)
        except (RigError, OSError):
            return False  # The VM has been paused.
        return self._record.add("balloon", vm=vm.name, do=do)


def issue_certificate(host, link):
    """Replaces the host's. A manager knows it by the address of the link that leads to it."""
    certificate, key = host.config["tls.certificate"], host.config["tls.key"]
    certificate.unlink(), key.unlink()
    Authority(host.programs, key.parent).issue("host", host.name, also=[link.endpoint.address])


def _reload(host):
    """Returns what the agent logs in answer, or None."""

    def verdicts():
        lines = (line for line in host.log.read_text().split("\n")[:-1] if line.startswith("{"))
        events = (json.loads(line)["event"] for line in lines if "certificates" in line)
        return [event for event in events if event in _VERDICTS]

    before, deadline = len(verdicts()), time.monotonic() + 60
    host.process.signal(signal.SIGHUP)
    while not (new := verdicts()[before:]) and time.monotonic() < deadline:
        time.sleep(0.005)
    return next(iter(new), None)
