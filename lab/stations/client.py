"""Clients of the guest's PostgreSQL. Each adds 1 to rows of its own, and records the answers."""

import contextlib
import random
import socket
import struct
import threading
import time
from collections.abc import Iterator

from .kit import GUEST_ADDRESS, ROWS
from .record import Record

_CLIENTS = 4
_PATIENCE_S = 40


class Refused(Exception):
    """PostgreSQL has answered with an error."""


class Connection:
    """As much of PostgreSQL's protocol as a trusted user's simple queries take."""

    def __init__(self) -> None:
        self._socket = socket.create_connection((GUEST_ADDRESS, 5432), 2)
        self._socket.settimeout(_PATIENCE_S)
        self._answers = self._socket.makefile("rb")
        self._exchange(b"", struct.pack("!I", 3 << 16) + b"user\0postgres\0\0")

    def ask(self, sql: str) -> list[int]:
        """Returns the number in each row, once the transaction has been committed."""
        return self._exchange(b"Q", sql.encode() + b"\0")

    def _read(self, count: int) -> bytes:
        if len(data := self._answers.read(count)) < count:
            raise ConnectionError("PostgreSQL has hung up")
        return data

    def _exchange(self, kind: bytes, body: bytes) -> list[int]:
        self._socket.sendall(kind + struct.pack("!I", len(body) + 4) + body)
        rows = []
        while True:
            kind, length = struct.unpack("!cI", self._read(5))
            body = self._read(length - 4)
            if kind == b"E":
                raise Refused(body.replace(b"\0", b" ").decode(errors="replace"))
            if kind == b"D":
                rows.append(int(body[6:]))
            if kind == b"Z":
                return rows


class Clients:
    def __init__(self, record: Record) -> None:
        self._record, self._stopping = record, threading.Event()
        self._threads = [
            threading.Thread(target=self._write, args=(number,), daemon=True)
            for number in range(_CLIENTS)
        ]
        self.writes = 0
        for thread in self._threads:
            thread.start()

    def finish(self) -> None:
        """Stops writing, and records every row that is not 0."""
        self._stopping.set()
        for thread in self._threads:
            thread.join()
        with contextlib.suppress(OSError, Refused):
            sql = f"select abalance::bigint * {ROWS + 1} + aid from pgbench_accounts"
            rows = Connection().ask(f"{sql} where abalance <> 0")
            self._record.note("rows", rows=[divmod(row, ROWS + 1)[::-1] for row in rows])

    def _connections(self) -> Iterator[Connection]:
        while not self._stopping.wait(0.2):
            with contextlib.suppress(OSError, Refused):
                yield Connection()

    def _write(self, number: int) -> None:
        dice = random.Random(number)
        for connection in self._connections():
            while not self._stopping.wait(0.01):
                # A few rows get most of the writes.
                row = int(ROWS // _CLIENTS * dice.random() ** 6) * _CLIENTS + number + 1
                sql = f"update pgbench_accounts set abalance = abalance + 1 where aid = {row}"
                since = time.monotonic()
                try:
                    values = connection.ask(f"{sql} returning abalance")
                except (OSError, Refused) as error:
                    details = dict(row=row, error=repr(error), is_refusal=type(error) is Refused)
                    self._record.note("unanswered", since=since, **details)
                    break
                self._record.note("written", since=since, row=row, values=values)
                self.writes += 1
