"""What a customer sees of a move, worked out from the guest's Timeline."""

import statistics

from .board import WINDOW_S

# Normal throughput is that of BEFORE_S before the move. Its effects count until AFTER_S after it.
BEFORE_S, AFTER_S = 2, 3


def _window(timeline, when):
    return int((when - timeline.start) / WINDOW_S)


def with_pause(timeline, stopped):
    """Puts back the time that the guest's clock missed in the pause that began at `stopped`."""
    at, missed = _window(timeline, stopped) + 1, max(0, round(timeline.hidden_s / WINDOW_S))
    return timeline._replace(
        counts=timeline.counts[:at] + [0] * missed + timeline.counts[at:],
        slowest_s=timeline.slowest_s[:at] + [timeline.hidden_s] * missed + timeline.slowest_s[at:],
        hidden_s=0,
    )


def work_out(timeline, began, stopped, ended):
    """Returns the figures, and each window's share of normal throughput from BEFORE_S before."""
    first, last = _window(timeline, began), _window(timeline, ended + AFTER_S)
    lead = round(BEFORE_S / WINDOW_S)
    normal = statistics.fmean(timeline.counts[first - lead : first])
    curve = [count / normal for count in timeline.counts[first - lead : last]]
    shares = curve[lead:]
    figures = dict(
        outage_s=WINDOW_S * sum(share < 0.1 for share in shares),
        slow_s=WINDOW_S * sum(share < 0.5 for share in shares),
        lost_s=WINDOW_S * sum(1 - share for share in shares),
        slowest_ms=1e3 * max(timeline.slowest_s[first:last]),
        normal_tps=normal / WINDOW_S,
        precopy_share=statistics.fmean(shares[: max(1, _window(timeline, stopped) - first)]),
    )
    return figures, curve
