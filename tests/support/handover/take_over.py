"""What test_take_over.py shares with other tests."""

from rig import wait_until
from support.relay import nothing
from support.staging import restart


def reach_with_all_memory(move, point):
    move.reach(point).relay.hold(nothing)
    move.b.wait(move.id, lambda now: now.remaining_bytes == 0)


def take_over(move):
    """Restarts the agent with a timeout so short that the source soon counts as silent."""
    move.b.kill()
    move.b.config["migration.peer_timeout"] = "100ms"
    restart(move.b)

    def attempt():
        said = move.b.cli("take-over", move.id, "--source-is-powered-off")
        return None if "try again" in said.stderr else said

    return wait_until(attempt, "the source to have been silent for long enough")


def assert_taken_over(move):
    said = take_over(move)
    assert said.returncode == 0 and "older than the VM's disks" in said.stderr
    ended = move.b.wait(move.id)
    assert ended.outcome == "completed" and "taken over by an operator" in ended.reason
    assert move.arriving.ending() == "arrived"


def take_back(move):
    def attempt():
        said = move.a.cli("take-back", move.id, "--destination-is-powered-off")
        return None if "try again" in said.stderr else said

    return wait_until(attempt, "the destination to have been silent for long enough", every=0.1)
