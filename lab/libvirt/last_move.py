"""What chaos does last: the domain is started on the host that it has left, and then powers off."""

import contextlib

from qemu.last_moves import POWER_OFF
from rig import RigError, wait_until

from .domain import LoadedDomain
from .host import LibvirtHost, VirshError
from .move import Move


def play(domain: LoadedDomain, source: LibvirtHost, destination: LibvirtHost) -> None:
    _start_a_second_copy(domain, destination)
    domain.audit()
    _power_off_in_postcopy(domain, source, destination)


def _start_a_second_copy(domain: LoadedDomain, host: LibvirtHost) -> None:
    try:
        host.virsh("create", domain.xml())
    except VirshError as refusal:
        # A libvirtd that was killed in a move may still list the domain.
        if "would run twice" not in str(refusal) and "already exists" not in str(refusal):
            raise
    else:
        raise RigError(f"{host.name} has started a second copy of the domain")


def _power_off_in_postcopy(
    domain: LoadedDomain, source: LibvirtHost, destination: LibvirtHost
) -> None:
    move = Move(domain, source, destination, "--postcopy", "--bandwidth", 1)
    move.await_progress()
    source.virsh("migrate-setspeed", domain.name, "--postcopy", 1)
    source.virsh("migrate-postcopy", domain.name)
    id = move.migrations(source)[-1].id
    destination.agent.wait(id, lambda now: now.phase in ("postcopy", "ended"))
    with contextlib.closing(destination.monitor(domain.name)) as monitor:
        wait_until(lambda: monitor.execute("query-status")["running"], "the guest to run")
        monitor.send("human-monitor-command", {"command-line": POWER_OFF})
        wait_until(lambda: not destination.qemu(domain.name), "the guest to power off")
    for host in (source, destination):
        if (ended := host.agent.wait(id)).outcome != "completed":
            raise RigError(f"{host.name} says of a guest that powered off in postcopy: {ended}")
