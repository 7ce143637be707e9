"""Acting on time, on a machine that the guests keep busy. Times are time.monotonic_ns()."""

import contextlib
import math
import os
import sys
import threading
import time

from rig.link import Link

_CORES = sorted(os.sched_getaffinity(0))
# What one of the proxy's threads carries on time, in the writes of an agent's lanes.
_GBIT_A_CORE = 12.5


def proxy_cores(gbit: float) -> int:
    """How many cores the proxy gets: what it needs for that rate, up to a quarter of all."""
    return max(Link.CORES, min(math.ceil(gbit / _GBIT_A_CORE), len(_CORES) // 4))


def set_link_cores_aside(count=4):
    """Keeps this process and its later children off `count` cores, if the machine can spare them.

    A real link takes no CPU from the hosts, and is not held up by them. Returns those cores, after
    one that is shared, or None.
    """
    if len(_CORES) < 16:
        return None
    _keep_to(_CORES[:-count])
    return _CORES[-count - 1 :]


def set_agent_cores_aside(agents, count):
    """Returns `count` cores for each agent, and keeps this process and its later children off them.

    Call it after set_link_cores_aside(). It returns None if no core would be left for the vCPUs.
    """
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= agents * count:
        return None
    _keep_to(cores[agents * count :])
    return [cores[count * agent : count * (agent + 1)] for agent in range(agents)]


def take_all_cores_back():
    _keep_to(_CORES)


def _keep_to(cores):
    for thread in threading.enumerate():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.native_id, cores)


def hurry():
    """Lets all our present threads run ahead of vCPUs, where permitted. Children do not inherit it.

    It has to be all of them, since any one may hold the interpreter's lock.
    """
    sys.setswitchinterval(100e-6)
    for thread in threading.enumerate():
        _schedule(thread.native_id, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, 50)


def relax():
    for thread in threading.enumerate():
        _schedule(thread.native_id, os.SCHED_OTHER, 0)


def _schedule(thread_id, policy, priority):
    with contextlib.suppress(OSError):
        os.sched_setscheduler(thread_id or 0, policy, os.sched_param(priority))


class Timeline:
    """Threads that act at set times, until stop(). Their errors collect in `errors`."""

    def __init__(self):
        self.errors = []
        self._stopped = threading.Event()
        self._threads = []

    def launch(self, function, *arguments):
        def run():
            _schedule(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, 50)
            try:
                function(*arguments)
            except Exception as error:
                self.errors.append(error)

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        self._threads.append(thread)

    def sleep_until(self, when):
        """Returns False, and early, once the timeline is stopped."""
        return not self._stopped.wait(max(0, when - time.monotonic_ns()) / 1e9)

    def sleep(self, seconds):
        return not self._stopped.wait(seconds)

    def stop(self):
        self._stopped.set()

    def join(self, timeout):
        for thread in self._threads:
            thread.join(timeout)
