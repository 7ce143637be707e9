"""What test_departures.py shares with other tests."""


def share_a_fence(rig, monkeypatch):
    (fence := rig.directory / "fence").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(fence))
    return fence
