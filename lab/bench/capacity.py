"""Tries whether the proxy can carry a fast link's rate on this machine, before any agent starts."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from link.emulator import Emulator, Ends
from rig.units import MiB

# Up to this rate, being late at p99 is all that has been seen to go wrong.
_USUAL_GBIT = 25
# As many as an agent has bulk lanes.
_CONNECTIONS = 8
# Threads take the interpreter's lock after each call, which allows only 25,000 calls a second.
_CALL_BYTES = 8 * MiB
_WARM_UP_S, _TRIAL_S = 0.2, 0.4
_TCP_CONGESTION = 13


def _send(connection: socket.socket, until: float) -> None:
    data = bytes(_CALL_BYTES)
    with connection:
        while time.monotonic() < until:
            connection.sendall(data)


def _discard(connection: socket.socket) -> None:
    untouched = bytearray(_CALL_BYTES)
    with connection, contextlib.suppress(ConnectionError):
        while connection.recv_into(untouched, 0, socket.MSG_TRUNC | socket.MSG_WAITALL):
            pass


def prove(link: dict[str, Any], cores: list[int] | None) -> dict[str, float]:
    """Returns fields for a report's `link`. `cores` are as for rig.Link."""
    if link["gbit"] <= _USUAL_GBIT:
        return {}
    flags = ["--precise", f"--threads={len(cores) - 1}"] if cores else []
    wrapper = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
    with socket.create_server(("127.0.0.1", 0)) as server:
        targets = [("bulk", server.getsockname()[1])]
        emulator = Emulator(targets, Ends(), link["gbit"], link["delay_us"], flags, wrapper)
        with ThreadPoolExecutor(2 * _CONNECTIONS) as threads, emulator:
            senders = [socket.socket() for _ in range(_CONNECTIONS)]
            for sender in senders:
                # BBR would take longer than this to find the rate.
                sender.setsockopt(socket.IPPROTO_TCP, _TCP_CONGESTION, b"cubic")
                sender.connect((emulator.host, emulator.ports[0]))
                threads.submit(_discard, server.accept()[0])
            began = time.monotonic() + _WARM_UP_S
            list(threads.map(_send, senders, [began + _TRIAL_S] * _CONNECTIONS))
            window = [int(1e9 * began), int(1e9 * (began + _TRIAL_S))]
            return {"proved_share": emulator.do("stats", windows=[window])["busy_share"]}
