"""The clients of the guest's Redis, and the judge of their history."""

import contextlib
import socket
import threading
import time

from rig import wait_until

PATIENCE_S = 240


class Breach(Exception):
    pass


def value_of(number):
    return b"%012d " % number * 40


class Writer(threading.Thread):
    """Sets its own keys, each time asking for the old value. An entry of `history` is a dict."""

    KEYS = 300

    def __init__(self, site, name, history):
        super().__init__(daemon=True)
        self.site, self.client, self.history = site, name, history
        self.number = self.confirmed = 0
        self.wanted, self.idle = threading.Event(), threading.Event()
        self.socket = None
        self.idle.set()

    def note(self, **entry):
        self.history.append({"client": self.client, "at": time.time(), **entry})

    def ask(self, *words):
        words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
        parts = (b"$%d\r\n%s\r\n" % (len(word), word) for word in words)
        self.socket.sendall(b"*%d\r\n" % len(words) + b"".join(parts))
        head = self.lines.readline()
        if head == b"$-1\r\n":
            return None
        if not head.startswith(b"$"):
            raise OSError(f"Redis said {head!r}")
        data = self.lines.read(int(head[1:]) + 2)
        if len(data) != int(head[1:]) + 2:
            raise OSError("the answer was cut short")
        return data[:-2]

    def number_in(self, value):
        if value is None:
            return None
        number = int(value[:12]) if value[:12].isdigit() else -1
        return number if value == value_of(number) else "garbage"

    def connect(self):
        def answers():
            with contextlib.suppress(OSError):
                self.socket = self.site.connect(6379, timeout=2)
                self.lines = self.socket.makefile("rb")
                self.ask("GET", "ready")
                return True

        wait_until(answers, "Redis", PATIENCE_S, every=0.2)
        self.socket.settimeout(PATIENCE_S)

    def read_all(self):
        for key in range(self.KEYS):
            old = self.number_in(self.ask("GET", f"{self.client}:{key}"))
            self.note(type="read", key=key, old=old)

    def begin(self):
        self.connect()
        self.read_all()
        self.idle.clear()
        self.wanted.set()

    def drop(self):
        """Before the VM is reset. A write may be under way, whose fate is then open."""
        self.wanted.clear()
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.idle.wait()
        self.socket.close()

    def run(self):
        while self.wanted.wait():
            try:
                while self.wanted.is_set():
                    self.number += 1
                    key = self.number * 7 % self.KEYS
                    self.note(type="sent", key=key, number=self.number)
                    old = self.ask("SET", f"{self.client}:{key}", value_of(self.number), "GET")
                    self.note(
                        type="confirmed", key=key, number=self.number, old=self.number_in(old)
                    )
                    self.confirmed += 1
                    time.sleep(0.002)
            except OSError as error:
                if self.wanted.is_set():
                    self.note(type="broken", why=str(error))
                    self.wanted.clear()
            self.idle.set()


def judge(history):
    """A key has one writer. It must hold its last confirmed value, or one that was sent since."""
    possible = {}
    for entry in list(history):
        if entry["type"] == "broken":
            raise Breach(f"P67: a connection broke: {entry}")
        values = possible.setdefault((entry["client"], entry["key"]), {None})
        if entry["type"] == "sent":
            values.add(entry["number"])
            continue
        if entry["old"] not in values - {entry.get("number", 0)}:
            raise Breach(f"P67: {entry}, but the key could only hold one of {values}")
        values.clear()
        values.add(entry.get("number", entry["old"]))
