"""A Redis client that writes all the time, and remembers what was acknowledged."""

import contextlib
import re
import socket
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


def _latest(writes):
    """The numbers of the latest write to each key, in batches."""
    for first in range(max(0, writes - _KEYS), writes, 500):
        yield range(first, min(first + 500, writes))


def _ask(connection, *command):
    # It would connect again by itself, from this thread, and so outside the site's network.
    if connection._sock is None:
        raise redis.ConnectionError("the connection has been closed")
    connection.send_command(*command)
    return connection.read_response()


class Client:
    """Writes a 1 KiB value at a time over one TCP connection, for the length of a `with`."""

    def __init__(self, site):
        self._site = site

    def __enter__(self):
        self._redis = self._connect()
        self._identity = _ask(self._redis, "CLIENT", "ID")
        self._times = []
        self._stopping, self._failure = threading.Event(), None
        self._thread = threading.Thread(target=self._write, daemon=True)
        self._thread.start()
        self.await_writes()
        return self

    def __exit__(self, kind, *_):
        """Raises RigError unless Redis holds every acknowledged write."""
        self._stopping.set()
        if kind is None:
            self.stop()

    def stop(self):
        """Stops writing, and raises RigError unless Redis holds every acknowledged write."""
        self._stopping.set()
        self._thread.join()
        self._check()
        self._redis.disconnect()

    def drop(self):
        """Stops without a word to the guest, which is stopped or has rebooted.

        Raises RigError only if Redis has given a wrong answer so far.
        """
        self._stopping.set()
        with contextlib.suppress(OSError, AttributeError):  # A failure has closed it already.
            self._redis._sock.shutdown(socket.SHUT_RDWR)
        self._thread.join()
        self._redis.disconnect()
        if isinstance(self._failure, RigError):
            self._raise_failure()

    def start_over(self):
        """After stop() or drop(), empties Redis and begins anew."""
        other = self._connect()
        _ask(other, "CLIENT", "KILL", "TYPE", "normal")
        _ask(other, "FLUSHALL")
        other.disconnect()
        self.__enter__()

    def check_first(self, writes):
        """Raises RigError unless the guest that answers now holds the first so many writes.

        It may be a copy from any later moment, so a later write to the same key will do.
        """
        other = self._connect()
        for numbers in _latest(writes):
            values = _ask(other, "MGET", *(number % _KEYS for number in numbers))
            for number, value in zip(numbers, values):
                if value not in map(_value, range(number, self.writes + 1, _KEYS)):
                    raise RigError(f"Redis has lost the acknowledged write {number}")
        other.disconnect()

    def run_id(self):
        """What Redis has drawn at random when the guest booted."""
        other = self._connect()
        about = _ask(other, "INFO", "server")
        other.disconnect()
        return re.search(rb"run_id:(\w+)", about)[1]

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
        # Unlike redis.Redis, a bare connection never retries behind our back.
        connection = redis.Connection(
            GUEST_ADDRESS, socket_timeout=PATIENCE_S, socket_connect_timeout=1
        )

        def connect():
            with contextlib.suppress(redis.ConnectionError, redis.TimeoutError):
                connection.connect()
                return True

        wait_until(lambda: self._site.call(connect), "Redis to listen", every=0.1)
        return connection

    def _write(self):
        # Each write returns the value that it replaces, so a lost one cannot be covered up.
        try:
            while not self._stopping.wait(0.001):
                number, sent = self.writes, time.monotonic()
                before = _ask(self._redis, "SET", number % _KEYS, _value(number), "GET")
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
        if _ask(self._redis, "CLIENT", "ID") != self._identity:
            raise RigError("the client's connection did not survive")
        for numbers in _latest(self.writes):
            if _ask(self._redis, "MGET", *(n % _KEYS for n in numbers)) != list(
                map(_value, numbers)
            ):
                raise RigError(f"Redis has lost an acknowledged write among {numbers}")
