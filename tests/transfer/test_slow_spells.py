"""A link that was slow for a moment is used in full again, on the simulator's exact time."""

from support import spec

SCANNERS = dict(
    vcpus=96,
    pattern="sequential",
    record="4KiB",
    touches=16,
    ops_per_s=150,
    phase="after_switchover",
)


def test_bulk_overtakes_parallel_scans_again_after_a_slow_spell(simulate):
    """The scans' faults alone exceed the slow rate, and only bulk can end them."""
    spell = dict(at="switchover", do="throttle", gbit=2, for_ms=100)
    (vm,) = simulate(spec("2GiB", "4KiB", [SCANNERS], precopy_passes=0), events=[spell])
    pages = 2 << 18
    assert vm["faults"]["count"] < pages / 12
