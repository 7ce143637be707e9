"""The comparison of `./dev trial deltas`, on snapshots whose changes are known."""

import random

import pytest
from trials.deltas import compare

BLOCK, BLOCKS = 4096, 128


def _change_a_word(block, draw):
    at = draw.randrange(0, BLOCK, 8)
    return block[:at] + draw.randbytes(8) + block[at + 8 :]


def _insert_a_row(block, draw):
    return (draw.randbytes(200) + block)[:BLOCK]


def _rewrite(_, draw):
    return draw.randbytes(BLOCK)


@pytest.mark.parametrize(
    "change, least, most",
    [(_change_a_word, 100, 500), (_insert_a_row, 200, 800), (_rewrite, BLOCK, BLOCK + 64)],
)
def test_the_bytes_sent_follow_what_has_changed(tmp_path, change, least, most):
    draw = random.Random(1)
    old = [draw.randbytes(BLOCK) for _ in range(BLOCKS)]
    new = [change(block, draw) if i % 2 else block for i, block in enumerate(old)]
    (tmp_path / "old").write_bytes(b"".join(old))
    (tmp_path / "new").write_bytes(b"".join(new))

    ways = compare(tmp_path / "old", tmp_path / "new")

    assert ways["whole"]["dirty_mib"] * 2**20 == BLOCKS // 2 * BLOCK
    assert BLOCK < ways["whole"]["forward_bytes"] < BLOCK + 64
    assert least < ways["shipped"]["forward_bytes"] < most
