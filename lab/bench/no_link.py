"""Runs on bare loopback, which show what a move costs where no link can be emulated fast enough."""

from typing import Any, NamedTuple

from rig import Endpoint

from .move import Move
from .scenario import CHANNEL_FAULTS
from .schema import require

# Only a link can measure these.
_ZEROS = """postcopy_busy_share bulk_ahead_p99_kib bulk_ahead_max_kib tenant_gbit dropped
    late_p99_us late_max_us""".split()


def check(scenario: dict[str, Any]) -> None:
    """Raises ScenarioError if the scenario cannot do without its link."""
    for index, event in enumerate(scenario["events"]):
        fits = event["do"] not in (*CHANNEL_FAULTS, "throttle")
        require(fits, f"events[{index}].do", "needs a link, so leave --bare out")


class NoLink(NamedTuple):
    """Stands where a Link would."""

    endpoint: Endpoint

    def forget_lateness(self) -> None:
        pass

    def report(self, moves: list[Move], span_ns: list[int]) -> dict[str, float]:
        """The bytes are by the sources' own count."""
        sent = sum(move.status.transferred_bytes for move in moves if move.status)
        gbit = 8 * sent / (span_ns[1] - span_ns[0])
        return dict.fromkeys(_ZEROS, 0) | dict(bytes=sent, mover_gbit=gbit)
