"""Orders one move through its two VMMs, as libvirt does. See "Under a manager" in docs/vmm.md."""

import contextlib
import threading
import time

from rig import RigError, wait_until

# As pageferry.h has them.
_FLAGS = {"want_vm": 1, "allow_postcopy": 2, "start_postcopy": 4, "allow_throttle": 8}


class Manager:
    """`orders` has the names of _FLAGS, and the other fields of pageferry_orders."""

    def __init__(self, guests, orders):
        self._guests, self.orders = guests, dict(orders)
        # An older order must not overtake a newer one.
        self._turn = threading.Lock()

    def begin(self, address):
        """Returns once the source's agent has begun the move."""

        def ask():
            self.change(request=time.monotonic_ns(), destination=address)
            answer = wait_until(lambda: self._progress("source"), "an answer to a manager")
            if answer["phase"] != "refused":
                return True
            # On a link that loses packets, the question to the destination may time out.
            if "no answer within" not in answer["reason"]:
                raise RigError(f"a manager was refused: {answer['reason']}")

        wait_until(ask, "the destination to answer a manager's move")

    def change(self, **orders):
        with self._turn:
            self.orders |= orders
            self._steer("source", self.orders)

    def repeat(self):
        """Agents forget orders, so call this until the move is over. It claims a VM on offer."""
        self.change()
        offered = any(event["phase"] == "offered" for event in self._history("destination"))
        self._steer("destination", {"want_vm": offered})
        return True

    def _history(self, side):
        events = self._guests[side].events("progress")
        return [e for e in events if side != "source" or e["request"] == self.orders["request"]]

    def _progress(self, side):
        return next(iter(self._history(side)[-1:]), None)

    def _steer(self, side, orders):
        # A new agent would take an old request for a new one.
        if (self._progress(side) or {}).get("phase") in ("completed", "stayed"):
            return
        flags = sum(bit for name, bit in _FLAGS.items() if orders.get(name))
        fields = {name: value for name, value in orders.items() if name not in _FLAGS}
        with contextlib.suppress(RigError, OSError):  # Its agent is away, or it has exited.
            self._guests[side].ask("steer", flags=flags, **fields)
