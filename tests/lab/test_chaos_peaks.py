"""Barrages of faults at a storm's peak. They are not `heavy`, so the sanitizers see them too."""

import pytest
from chaos.checker import check
from chaos.episode import play
from chaos.peaks import draw_peak_episode
from chaos.story import select


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_cuts_and_kills_at_a_storms_peak_break_no_promise(seed, tmp_path):
    entries = play(draw_peak_episode(seed), keep_logs=tmp_path)
    assert not check(entries), f"./dev chaos --peaks --seed {seed} --migrations 1; see {tmp_path}"
    assert select(entries, "fault", at="storm"), "no storm came to its peak"
