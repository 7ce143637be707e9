"""The scenarios' figures on virtual time are those of the committed table."""

import os
import platform

import figures
import pytest

# Other tests run meanwhile.
MOST_JOBS = 8


@pytest.mark.heavy
@pytest.mark.timeout(900)
@pytest.mark.skipif(platform.machine() != "x86_64", reason="other CPUs round differently")
def test_no_figure_has_changed_unnoticed():
    table = figures.make_table(jobs=min(len(os.sched_getaffinity(0)), MOST_JOBS))
    if changed := figures.changes(figures.TABLE.read_text(), table):
        advice = "If these changes are meant, run ./dev figures, and commit its table with them."
        pytest.fail("\n".join([*changed, *figures.refusals(table), advice]), pytrace=False)


def test_changes_are_listed_by_scenario_with_the_largest_first():
    old = "# Heading\nb  total_s  2 2\nb  p99_ms  1 1\nb  passes  3 3\na  outcome  moved moved\n"
    new = "b  total_s  1.9 1.9\nb  p99_ms  2 4\nb  passes  3 3\na  outcome  moved lost\nb  x  1 1\n"
    assert [" ".join(line.split()) for line in figures.changes(old, new)] == [
        "a outcome moved moved -> moved lost",
        "b x 0 -> 1 1",
        "b p99_ms +200.0% 1 1 -> 2 4",
        "b total_s -5.0% 2 2 -> 1.9 1.9",
    ]
