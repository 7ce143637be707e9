"""One run of `virsh migrate`."""

import re
import tempfile
import time
from pathlib import Path

from rig import RigError, wait_until
from rig.process import Process


def _dialogue(host):
    return host.folder / "log/monitors.log"


class Move:
    """Starts `virsh migrate --live`, with more `flags`, on the source, and does not wait."""

    def __init__(self, domain, source, destination, *flags):
        self.domain, self.source, self.destination = domain, source, destination
        self.was_aborted = False
        rig = domain.cloud.rig
        self._began_ms = int(time.time() * 1000)
        self._log_starts = {h: len(h.domain_log(domain.name)) for h in (source, destination)}
        self._dialogue_starts = {h: _dialogue(h).stat().st_size for h in (source, destination)}
        with tempfile.NamedTemporaryFile(dir=rig.directory, prefix="virsh-", delete=False) as file:
            self._output = Path(file.name)
        # libvirt cannot tell that the hosts share the storage's folder, so it has to be told.
        self.arguments = ["migrate", "--live", "--unsafe", *flags, domain.name, destination.uri]
        self.process = rig.adopt(Process(source.virsh_command(*self.arguments), self._output))

    def said(self):
        """What virsh has printed."""
        return self._output.read_text().strip()

    def dialogue(self, host):
        """What the host's libvirtd has logged of its monitors since the move began."""
        with open(_dialogue(host), "rb") as file:
            file.seek(self._dialogue_starts[host])
            return file.read().decode("latin-1")

    def was_offered(self):
        log = self.source.domain_log(self.domain.name, self._log_starts[self.source])
        return "pageferry: the domain is offered" in log

    def await_progress(self, condition=lambda job: job.get("memory_processed")):
        """Returns the source's `domjobinfo` once it meets `condition`: that memory is moving."""

        def poll():
            if not self.process.alive:
                raise RigError(f"virsh migrate ended too soon: {self.said()}")
            job = self.source.job(self.domain.name)
            return condition(job) and job

        return wait_until(poll, "the migration to get on", every=0.02)

    def abort(self):
        """Raises VirshError if `domjobabort` is refused."""
        self.source.virsh("domjobabort", self.domain.name)
        self.was_aborted = True

    def succeed(self):
        """Waits until virsh has succeeded, and the destination alone has the domain."""
        if self.process.wait() != 0:
            raise RigError(f"virsh migrate failed: {self.said()}")
        self._await_only(self.destination, self.source)

    def fail(self):
        """Waits until virsh has failed, and the source alone has the domain. Returns the error."""
        if self.process.wait() == 0:
            raise RigError("virsh migrate succeeded, and should not have")
        self._await_only(self.source, self.destination)
        return self.said()

    def migrations(self, host):
        """Those that the host's agent has begun for this move."""
        role = "source" if host is self.source else "destination"
        ours = (m for m in host.agent.migrations() if (m.vm, m.role) == (self.domain.name, role))
        return [migration for migration in ours if migration.started_unix_ms >= self._began_ms]

    def by_pageferry(self):
        """Returns the source's migration, once both agents have completed it under TLS."""
        for host in (self.destination, self.source):
            if not (migrations := self.migrations(host)):
                raise RigError(f"QEMU's own migration was used: {self.why_native()}")
            migration = host.agent.wait(migrations[-1].id)
            if migration.outcome != "completed" or not migration.tls:
                raise RigError(f"the agent of {host.name} says {migration}")
        return migration

    def why_native(self):
        """The reason that the domain's logs give for using QEMU's own migration, or None."""
        for host, start in self._log_starts.items():
            log = host.domain_log(self.domain.name, start)
            if said := re.search(r"pageferry: QEMU's own migration is used, because (.*)", log):
                return said[1]

    def _await_only(self, owner, other):
        name = self.domain.name
        wait_until(lambda: not other.qemu(name), f"the QEMU on {other.name} to end", every=0.02)
        if not owner.qemu(name):
            raise RigError(f"{name} is lost: {self.said()}")
