"""Real Linux guests under QEMU, for tests, the demo and the comparison. See README.md."""

from .client import Client
from .guest import Guest
from .shuttle import FAULTS, Shuttle
from .site import Site

__all__ = ["FAULTS", "Client", "Guest", "Shuttle", "Site"]
