"""Hosts that run Debian's libvirtd beside an agent, and domains to move between them.

    with Rig() as rig:
        cloud = Cloud(rig)
        alpha, beta = cloud.hosts("alpha", "beta")
        domain = LoadedDomain(cloud)
        domain.boot(alpha)
        move = Move(domain, alpha, beta, "--postcopy", "--bandwidth", "20")
        move.await_progress()
        alpha.virsh("migrate-postcopy", domain.name)
        move.succeed()
        domain.audit()

See README.md.
"""

from .cloud import Cloud
from .domain import EMULATOR, NATIVE, Domain, LoadedDomain
from .host import VirshError
from .move import Move

__all__ = ["EMULATOR", "NATIVE", "Cloud", "Domain", "LoadedDomain", "Move", "VirshError"]
