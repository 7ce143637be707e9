"""What test_floods.py shares with other tests."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.process import PATIENCE_S
from rig.units import GiB, MiB
from support import wire


@contextlib.contextmanager
def flooding(host, *floods):
    """Repeats each of `floods` on a thread of its own, and checks what that costs `host`."""
    before, peak, stop = host.extra_memory(), [0], threading.Event()

    def measure():
        peak[0] = max(peak[0], host.extra_memory())
        stop.wait(0.01)

    def repeat(flood):
        flood()
        under_way.wait()
        while not stop.is_set():
            flood()

    under_way = threading.Barrier(len(floods) + 2)
    with ThreadPoolExecutor(len(floods) + 1) as pool:
        runs = [pool.submit(repeat, flood) for flood in (measure, *floods)]
        try:
            under_way.wait(PATIENCE_S)
            yield
        finally:
            stop.set()
    for run in runs:
        run.result()
    assert peak[0] - before < (1 * GiB if is_thread_sanitized(host) else 256 * MiB)


def is_thread_sanitized(host):
    """Such an agent keeps several bytes for each of its own, and of its guests'."""
    return "libtsan" in Path(f"/proc/{host.process.pid}/maps").read_text()


def endless(lane, frames):
    """A flood that sends `frames` over and over, and never reads."""
    data = b"".join(map(wire.encode, frames))
    data *= max(1, 256 * 1024 // len(data))
    return lambda: lane.socket.sendall(data)
