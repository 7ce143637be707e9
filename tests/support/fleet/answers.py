"""What test_fleet_answers.py shares with other tests."""


from rig import wait_until
from support.fleets import ROLLOUT, start_fleet


def drain_into_postcopy(rig):
    """Returns while `db` is in postcopy from a to b, over a slow link."""
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    a.host.set_max_rate(0.001)
    plane.ask("cordon", "c")
    plane.ask("drain", "a", "--detach")
    wait_until(lambda: [m for m in a.host.migrations() if m.phase == "precopy"], "the move")
    a.vmms.needed()["db"].tell(do="on", point="pause", action="hold")
    a.host.switch_over("db")
    wait_until(lambda: any(entry["event"] == "held" for entry in a.record), "the pause")
    plane.ask(*ROLLOUT, "--detach")
    a.vmms.needed()["db"].tell(do="release")
    wait_until(b.vmms.needed, "postcopy")
    return plane, a, b
