"""The test by which ./dev bench --against tells a change from noise. All draws have fixed seeds."""

import random

import pytest
from bench.significance import compare


def runs_of(**figures):
    return [dict(zip(figures, values)) for values in zip(*figures.values())]


def noisy_runs(dice, count, slowdown=1):
    """A steady time among fifteen other figures: noisy ones, and a p99 that is sometimes bad."""
    return [
        {
            "total_s": 10 * slowdown * dice.lognormvariate(0, 0.015),
            "p99_ms": dice.choice([2, 2, 100]) * dice.lognormvariate(0, 0.2),
            **{f"other{n}": dice.lognormvariate(0, 0.3) for n in range(14)},
        }
        for _ in range(count)
    ]


STEADY = [10, 10.1, 9.9, 10.05, 9.95]


@pytest.mark.parametrize("factor, sign", [(1.1, 1), (0.9, -1), (1.04, 0)])
def test_five_runs_each_can_just_show_a_change_and_only_one_of_over_5_percent(factor, sign):
    (found,) = compare(runs_of(t=STEADY), runs_of(t=[factor * t for t in STEADY])).values()
    assert found == (pytest.approx(factor - 1), pytest.approx(2 / 252), sign)


def test_four_runs_each_or_one_that_crosses_over_show_nothing():
    slow = [1.1 * t for t in STEADY]
    assert compare(runs_of(t=STEADY[:4]), runs_of(t=slow[:4]))["t"].sign == 0
    assert compare(runs_of(t=STEADY), runs_of(t=[*slow[:4], 9.8]))["t"].sign == 0


def test_a_figure_may_be_zero_or_never_change():
    found = compare(runs_of(t=[0] * 5, same=[0] * 5), runs_of(t=STEADY, same=[0] * 5))
    assert (found["t"].sign, found["same"]) == (1, (0, 1, 0))


def test_a_build_seldom_differs_from_itself_however_many_figures_it_has():
    dice = random.Random(1)
    trials = (compare(noisy_runs(dice, 5), noisy_runs(dice, 5)) for _ in range(300))
    # Under 1% are expected. Testing each figure by itself would give about 12%.
    assert sum(any(found.sign for found in trial.values()) for trial in trials) <= 7


@pytest.mark.parametrize("count", [7, 10], ids=["every deal", "drawn deals"])
def test_a_slowdown_of_a_tenth_is_found_among_noisy_figures_and_they_are_not_blamed(count):
    dice = random.Random(2)
    for _ in range(5):
        found = compare(noisy_runs(dice, count), noisy_runs(dice, count, slowdown=1.1))
        assert {name: each.sign for name, each in found.items() if each.sign} == {"total_s": 1}
