"""A Redis client that writes all the time, and remembers what was acknowledged."""

import threading
import time

import redis
from rig import RigError, wait_until
from rig.process import PATIENCE_S

from .site import GUEST_ADDRESS

_KEYS = 20_000


def percentile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def _value(number):
    return b"%015d " % number * 64


class Client:
    """Writes a 1 KiB value at a time over one TCP connection, for the length of a `with`."""

    def __init__(self, site):
        self._site = site
        # Unlike redis.Redis, a bare connection never retries behind our back.
        self._redis = redis.Connection(GUEST_ADDRESS, socket_timeout=PATIENCE_S)
        self._times = []
        self._stopping, self._failure = threading.Event(), None
        self._thread = threading.Thread(target=self._write, daemon=True)

    def __enter__(self):
        wait_until(lambda: self._site.call(self._connect), "Redis to listen", every=0.1)
        self._identity = self._ask("CLIENT", "ID")
        self._thread.start()
        self.await_writes()
        return self

    def __exit__(self, kind, *_):
        """Raises RigError unless Redis holds every acknowledged write."""
        self._stopping.set()
        if kind is None:
            self._thread.join()
            self._check()
            self._redis.disconnect()

    @property
    def writes(self):
        return len(self._times)

    def await_writes(self, count=100):
        """Waits until that many more writes have been acknowledged."""
        goal = self.writes + count
        wait_until(lambda: self._failure or self.writes >= goal, "the client's writes")
        self._raise_failure()

    def latency(self, start, end):
        """Sums up the writes that were under way between two values of time.monotonic()."""
        ms = [1e3 * (done - sent) for sent, done in self._times if sent < end and done > start]
        p50, p99 = percentile(ms, 0.5), percentile(ms, 0.99)
        return dict(writes=len(ms), p50_ms=p50, p99_ms=p99, max_ms=max(ms))

    def _connect(self):
        try:
            self._redis.connect()
            return True
        except redis.ConnectionError:
            return False

    def _ask(self, *command):
        self._redis.send_command(*command)
        return self._redis.read_response()

    def _write(self):
        # Each write returns the value that it replaces, so a lost one cannot be covered up.
        try:
            while not self._stopping.wait(0.001):
                number, sent = self.writes, time.monotonic()
                before = self._ask("SET", number % _KEYS, _value(number), "GET")
                self._times.append((sent, time.monotonic()))
                if before != (_value(number - _KEYS) if number >= _KEYS else None):
                    raise RigError(f"write {number} replaced a wrong value")
        except (redis.RedisError, RigError) as error:
            self._failure = error

    def _raise_failure(self):
        if self._failure:
            raise RigError(f"the Redis client failed: {self._failure}")

    def _check(self):
        self._raise_failure()
        if self._ask("CLIENT", "ID") != self._identity:
            raise RigError("the client's connection did not survive")
        for first in range(max(0, self.writes - _KEYS), self.writes, 500):
            numbers = range(first, min(first + 500, self.writes))
            if self._ask("MGET", *(n % _KEYS for n in numbers)) != list(map(_value, numbers)):
                raise RigError(f"Redis has lost an acknowledged write among {numbers}")
