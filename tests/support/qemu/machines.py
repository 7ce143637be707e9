"""What test_qemu_machines.py shares with other tests."""


from rig import wait_until
from support.counting import Counting


def verdict(a, b):
    """The first dry run that does not wait for a base to be read."""

    def ask():
        forecast = a.dry_run("db1", b)
        return "has yet to finish reading the base" not in str(forecast.obstacles) and forecast

    return wait_until(ask, "the bases to be read")


def assert_stays(a, b, leaving, why):
    """The dry run names the obstacle, and the move does before it has sent anything."""
    forecast = verdict(a, b)
    assert not forecast.fits and why in forecast.obstacles[0]
    a.migrate("db1", b)
    migration = a.wait("db1")
    assert migration.outcome == "failed" and why in migration.reason
    assert (migration.transferred_bytes, migration.blackout_ms) == (0, 0)
    leaving.await_counting()


def assert_moves(a, b, arriving):
    assert verdict(a, b).fits
    a.migrate("db1", b)
    migration = a.wait("db1")
    assert (migration.outcome, migration.reason) == ("completed", "")
    arriving.await_counting()


def pair(rig, a, b, program, here, there):
    return Counting(rig, a, program, *here), Counting(rig, b, program, *there, incoming=True)
