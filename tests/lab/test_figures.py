"""The comparison of the scenarios' figures on virtual time, which ./dev figures makes."""

import figures
from changes import git


def test_figures_are_held_to_the_latest_commit_that_declares_them(tmp_path):
    def commit(message):
        git(
            "-c",
            "user.name=a",
            "-c",
            "user.email=a@a",
            "commit",
            "--allow-empty",
            "-m",
            message,
            root=tmp_path,
        )
        return git("rev-parse", "HEAD", root=tmp_path).strip()

    git("init", "-q", root=tmp_path)
    commit("old\n\nFigures: before the release")
    (tmp_path / "lab").mkdir()
    (tmp_path / "lab/RELEASE").write_text(release := commit("release"))
    commit("core: mention Figures: in passing")
    assert figures.last_declared(tmp_path) == release
    declared = commit("core: pace less\n\nFigures: precopy is shorter")
    commit("later")
    assert figures.last_declared(tmp_path) == declared


def test_changes_are_listed_by_scenario_with_the_largest_first():
    old = "# Heading\nb  total_s  2 2\nb  p99_ms  1 1\nb  passes  3 3\na  outcome  moved moved\n"
    new = "b  total_s  1.9 1.9\nb  p99_ms  2 4\nb  passes  3 3\na  outcome  moved lost\nb  x  1 1\n"
    assert [" ".join(line.split()) for line in figures.changes(old, new)] == [
        "a outcome moved moved -> moved lost",
        "b x 0 -> 1 1",
        "b p99_ms +200.0% 1 1 -> 2 4",
        "b total_s -5.0% 2 2 -> 1.9 1.9",
    ]
