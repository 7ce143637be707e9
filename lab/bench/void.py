"""Runs whose timings prove nothing. The rules are those of lab/scenarios/README.md."""

_MOST_STEAL_SHARE = 0.01
_MOST_LINK_LATE_US = 250
_LEAST_RATE_SHARE = 0.98

# So many void runs of a scenario are replaced in one batch. After one more, it is not shown.
MOST_REPLACED = 5


def reason(machine, link):
    """Why a run is void, or None. The arguments are those parts of its report."""
    reasons = []
    if machine["steal_share"] > _MOST_STEAL_SHARE:
        reasons.append(f"steal took {machine['steal_share']:.1%} of all cores' time")
    # On shared cores the mover could hold the link up, and so void its own bad run.
    if machine["link_has_own_cores"] and link["late_p99_us"] > _MOST_LINK_LATE_US:
        reasons.append(f"the emulator was {link['late_p99_us']:.0f} µs late at p99")
    if link.get("proved_share", 1) < _LEAST_RATE_SHARE:
        reasons.append(f"the emulator can carry only {link['proved_share']:.0%} of the rate here")
    return ", and ".join(reasons) or None
