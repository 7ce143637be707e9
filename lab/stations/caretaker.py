"""Records what a host's agent says of its moves, and follows the runbook after a power cut."""

import re
import time
from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any

from rig import ApiError

from .record import Record

_FIELDS = """id vm role peer phase outcome reason runs_twice still_paused placed_twice stale_blocks
    mover""".split()
# Longer than migration.peer_timeout, so that the agents first have their chance.
_PATIENCE_S = 20
_STEP_S = 8


class Caretaker:
    """A move that stays open after one of its hosts has lost power is given up.

    With `has_fence`, it first orders `take-back` or `take-over`, without looking whether the other
    host has run the VM: the fence has to refuse what is wrong.
    """

    def __init__(self, agent: Any, record: Record, has_fence: bool) -> None:
        self._agent, self._record, self._has_fence = agent, record, has_fence
        self._shown: dict[str, dict[str, object]] = {}
        self._next_order: dict[str, float] = {}
        self._orders: dict[str, int] = {}
        self._first_seen: dict[str, float] = {}
        self._inherited: set[str] | None = None

    def look(self) -> None:
        if not self._agent.process.alive:
            self._record.note("exit", program="agent", status=self._agent.process.wait())
            self._agent.start()
        since = time.monotonic()
        try:
            moves = self._agent.migrations()
        except ApiError as error:
            return self._record.note("no answer", error=str(error))
        if self._inherited is None:
            self._inherited = {move.id for move in moves if not move.started_steady_ms}
            self._record.note("remembered", ids=sorted(self._inherited))
        for move in moves:
            self._note(move, since)
            if not move.outcome:
                self._see_to(move)

    def _note(self, move: SimpleNamespace, since: float) -> None:
        shown = {field: getattr(move, field) for field in _FIELDS}
        shown["waits_for"] = re.sub(r"[\d.]+ (\w?s|\w*B)\b", "N", move.waiting_for)
        shown["had_postcopy"] = move.postcopy_s > 0
        if self._shown.get(move.id) == shown:
            return
        if move.id not in self._shown and move.id not in (self._inherited or ()):
            began = self._first_seen[move.id] = move.started_steady_ms / 1e3 or since
            self._record.note("began", at=began, id=move.id, vm=move.vm, role=move.role)
        self._shown[move.id] = shown
        self._record.note("move", since=since, **shown)

    def _see_to(self, move: SimpleNamespace) -> None:
        began, now = self._first_seen.get(move.id), time.monotonic()
        if began is not None and not self._record.has_booted_since(move.peer, began):
            return
        if now < self._next_order.setdefault(move.id, now + _PATIENCE_S):
            return
        orders: Sequence[str] = ["abandon"]
        if self._has_fence and began is not None:
            orders = ["take_back" if move.role == "source" else "take_over"] * 2 + ["abandon"]
        count = self._orders[move.id] = self._orders.get(move.id, -1) + 1
        order, refusal = orders[count % len(orders)], ""
        try:
            getattr(self._agent, order)(move.id)
        except ApiError as error:
            refusal = error.message
        self._record.note("order", since=now, order=order, id=move.id, vm=move.vm, refusal=refusal)
        self._next_order[move.id] = time.monotonic() + _STEP_S
