"""A tenant who knew the key could craft blocks that look unchanged."""

from support.staging import Staged
from support.wire import Hello


def test_each_migration_has_a_key_of_its_own_for_its_fingerprints(rig, a, b):
    keys = {bytes(16)}
    for _ in range(2):
        with Staged(rig, a, b) as move:

            def encode(frame, real=move.relay.encode):
                keys.update([frame.key] if isinstance(frame, Hello) else [])
                return real(frame)

            move.relay.encode = encode
            move.reach("precopy")
            a.cancel(move.id)
    assert len(keys) == 3
