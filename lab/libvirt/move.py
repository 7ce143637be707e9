"""One run of `virsh migrate`."""

import tempfile
from pathlib import Path

from rig import RigError, wait_until
from rig.process import Process


class Move:
    """Starts `virsh migrate --live`, with more `flags`, on the source, and does not wait."""

    def __init__(self, domain, source, destination, *flags):
        self.domain, self.source, self.destination = domain, source, destination
        rig = domain.cloud.rig
        with tempfile.NamedTemporaryFile(dir=rig.directory, prefix="virsh-", delete=False) as file:
            self._output = Path(file.name)
        # libvirt cannot tell that the hosts share the storage's folder, so it has to be told.
        self.arguments = ["migrate", "--live", "--unsafe", *flags, domain.name, destination.uri]
        self.process = rig.adopt(Process(source.virsh_command(*self.arguments), self._output))

    def said(self):
        """What virsh has printed."""
        return self._output.read_text().strip()

    def await_progress(self, condition=lambda job: job.get("memory_processed")):
        """Returns the source's `domjobinfo` once it meets `condition`: that memory is moving."""

        def poll():
            if not self.process.alive:
                raise RigError(f"virsh migrate ended too soon: {self.said()}")
            job = self.source.job(self.domain.name)
            return condition(job) and job

        return wait_until(poll, "the migration to get on", every=0.02)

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

    def _await_only(self, owner, other):
        name = self.domain.name
        wait_until(lambda: not other.qemu(name), f"the QEMU on {other.name} to end", every=0.02)
        if not owner.qemu(name):
            raise RigError(f"{name} is lost: {self.said()}")
