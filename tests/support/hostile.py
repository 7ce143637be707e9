"""What the tests that pose as an agent's peer share."""

import contextlib
import socket

from rig import Endpoint
from rig.network import loopback_address

CHUNKS, PAGES = 64, 4096  # Of a SMALL VM.
# A migration to such a host waits for its VMM for as long as the test lasts.
NEVER_LAUNCHES = {"launcher.command": ["true"], "launcher.timeout": "1h"}


@contextlib.contextmanager
def fake_destination():
    """A listening socket, and the Endpoint by which a source takes it for the host b."""
    with socket.create_server((loopback_address(), 0)) as server:
        address, port = server.getsockname()
        yield server, Endpoint("b", address, port, port)
