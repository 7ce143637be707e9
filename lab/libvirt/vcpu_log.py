"""When a domain's vCPUs ran, and where, as QEMU's own trace has it in the domain's logs."""

import re
from typing import NamedTuple

_LINE = re.compile(r"^(.*): starting up libvirt|@([\d.]+):vm_state_notify running ([01]) ", re.M)


class Change(NamedTuple):
    time: float
    qemu: str
    runs: bool


class VcpuLog:
    def __init__(self, domain):
        self._name, self._read = domain.name, {host: 0 for host in domain.cloud.members}
        self._qemus, self._changes = {}, []

    def changes(self):
        """Each start and stop of the vCPUs so far, in order."""
        for host, start in self._read.items():
            news = host.domain_log(self._name, start).rpartition("\n")[0]
            self._read[host] += len(news)
            for started, at, runs in _LINE.findall(news):
                if started:
                    self._qemus[host] = f"the QEMU that {host.name} started at {started}"
                else:
                    self._changes.append(Change(float(at), self._qemus[host], runs == "1"))
        self._changes.sort()
        return self._changes

    def forget(self):
        """The domain is about to be booted anew."""
        self.changes().clear()

    def has_run(self, host, since):
        """Whether the host's latest QEMU has run the VM at any time since then."""
        own = [change for change in self.changes() if change.qemu == self._qemus[host]]
        return any(last.runs or last.time > since for last in own[-1:])

    def second_run(self):
        """Says so if a QEMU has run the VM while another did, or after a later one had."""
        running, history = None, []
        for _, qemu, runs in self.changes():
            if not runs:
                running = None if running == qemu else running
                continue
            if running not in (None, qemu) or qemu in history[:-1]:
                return f"{qemu} ran it, and so has {history[-1]}"
            running, history = qemu, history + [qemu] * (history[-1:] != [qemu])
