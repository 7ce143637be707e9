"""What test_second_attempt.py shares with other tests."""


from rig import wait_until
from support import assert_healthy


def kill(vmm, host):
    vmm.process.kill()
    wait_until(lambda: not host.vms(), "the agent to notice")


def await_the_question(move, why=""):
    def asks(now):
        return now.waiting_for.startswith("retry or abandon") and why in now.waiting_for

    move.a.wait(move.id, asks)


def await_the_failure(move):
    """The destination's attempt is over, which is no ending yet."""
    now = move.b.wait(move.id, lambda now: now.outcome or "retry or abandon on" in now.waiting_for)
    assert not now.outcome


def await_the_news(relay):
    """The destination has had a heartbeat's time to read that the source's VMM has died."""

    def told_at():
        said = [lane.source_status for lane in relay.lanes() if lane.source_status]
        return max((status.source_time for status in said if status.would_begin_again), default=0)

    first = wait_until(told_at, "the news")
    wait_until(lambda: told_at() > first + 10**8, "a heartbeat")


def kill_both(move, link="up"):
    kill_both_vmms(move, link)
    await_the_question(move)


def kill_both_vmms(move, link="up"):
    move.reach("loaded")
    if link == "down":
        move.cut_off()
    kill(move.leaving, move.a)
    if link == "up":
        await_the_news(move.relay)
    kill(move.arriving, move.b)
    move.go_on()


def assert_another_vmm_takes_it(move):
    await_the_question(move)
    second = move.vm.expect(move.b)
    assert move.a.cli("retry", move.id, "--not-started-elsewhere").returncode == 0
    assert move.a.wait(move.id).outcome == move.b.wait(move.id).outcome == "completed"
    assert_healthy(second)
    assert not move.arriving.events("resumed")
    assert not move.a.keepers()


def take_back(move):
    def is_accepted():
        return move.a.cli("take-back", move.id, "--destination-is-powered-off").returncode == 0

    wait_until(is_accepted, "the take-back", every=0.2)
