"""What precopy sends when. How much that leaves is checked on the simulator's exact time."""

import pytest
from rig.units import GiB
from support import QUERIES, REWRITER, move, slow_link, spec

LINK = 25e9 / 8


def writer(share_of_link, **more):
    return dict(REWRITER, name="writer", vcpus=4, ops_per_s=share_of_link * LINK / 2**18, **more)


def database(share_of_link, **more):
    return dict(
        name="database",
        vcpus=16,
        record="8KiB",
        write_fraction=1,
        ops_per_s=share_of_link * LINK / 2**17,
        **more
    )


@pytest.mark.heavy
@pytest.mark.parametrize("dirty_log", [True, False])
def test_a_writer_that_outruns_the_link_leaves_little_more_than_it_must(simulate, dirty_log):
    (vm,) = simulate(spec("4GiB", groups=[writer(1.25)], dirty_log=dirty_log))
    whole = 4 * GiB / LINK
    assert 0.15 * whole < vm["postcopy_s"] < 0.35 * whole


@pytest.mark.heavy
@pytest.mark.parametrize("dirty_log", [True, False])
def test_a_vm_that_cannot_converge_is_not_sent_twice(simulate, dirty_log):
    (vm,) = simulate(spec("4GiB", groups=[dict(REWRITER, vcpus=4)], dirty_log=dirty_log))
    assert vm["bytes"] < 1.5 * 4 * GiB


@pytest.mark.heavy
def test_where_the_busy_memory_lies_hardly_matters(simulate):
    front, back = (
        simulate(spec("8GiB", groups=[database(0.8, range=part)], dirty_log=True))[0]["bytes"]
        for part in ([0, 0.25], [0.75, 1])
    )
    assert front < 1.12 * back


@pytest.mark.heavy
@pytest.mark.parametrize("sources", [1, 2])
def test_a_vm_waits_for_the_postcopy_of_another_unless_it_is_told_when(simulate, sources):
    def paused_after(**more):
        first, second = simulate(
            spec("12GiB", precopy_passes=0),
            spec("256MiB", groups=[database(2)], start_after_ms=400, **more),
            sources=sources,
        )
        return 0.4 + second["precopy_s"] >= first["total_s"] - 0.01

    assert paused_after()
    assert not paused_after(precopy_passes=2)


@pytest.mark.parametrize("dirty_log", [True, False])
@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
def test_a_vm_whose_writer_is_followed_arrives_whole(rig, a, b, page_size, dirty_log):
    link = slow_link(rig, a, b, gbit=1)
    groups = [QUERIES, dict(REWRITER, ops_per_s=2500)]
    move(rig.vm(spec(page_size=page_size, groups=groups, dirty_log=dirty_log)), a, b, over=link)
