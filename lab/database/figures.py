"""What a customer sees of a move, worked out from the guest's Timeline."""

import statistics

from .board import WINDOW_S

# Normal throughput is that of BEFORE_S before the move. Its effects count until AFTER_S after it.
BEFORE_S, AFTER_S = 2, 3


def work_out(timeline, began, stopped, ended):
    """Returns the figures, and each window's share of normal throughput from BEFORE_S before."""
    first, pause, last = (
        int((when - timeline.start) / WINDOW_S) for when in (began, stopped, ended + AFTER_S)
    )
    # The time that the guest's clock has missed goes back in, as empty windows.
    missed = [0] * round(timeline.hidden_s / WINDOW_S)
    counts, slowest_s = (
        series[: pause + 1] + missed + series[pause + 1 :]
        for series in (timeline.counts, timeline.slowest_s)
    )
    lead = round(BEFORE_S / WINDOW_S)
    normal = statistics.fmean(counts[first - lead : first])
    curve = [count / normal for count in counts[first - lead : last]]
    shares = curve[lead:]
    figures = dict(
        outage_s=WINDOW_S * sum(share < 0.1 for share in shares),
        slow_s=WINDOW_S * sum(share < 0.5 for share in shares),
        lost_s=WINDOW_S * sum(1 - share for share in shares),
        slowest_ms=1e3 * max(timeline.hidden_s, *slowest_s[first:last]),
        normal_tps=normal / WINDOW_S,
        precopy_share=statistics.fmean(shares[: max(1, pause - first)]),
    )
    return figures, curve
