"""A lane is heard though it has more work than its core allows, and a flood gains nothing by it."""

import os

import pytest
from rig import procfs, wait_until
from rig.process import PATIENCE_S, Process
from support import is_stopped, wire
from support.hostile import fake_destination
from support.security.floods import endless, flooding
from support.staging import SMALL
from support.wire import Chunk, Hello, Lane, Request, Stage, StatePart, Status

pytestmark = pytest.mark.usefixtures("posing_as_a_peer")

BULK_LANE = 8


def test_a_source_sends_its_heartbeat_before_it_has_read_all_requests(rig, b):
    a = rig.host("a", {"link.urgent_lanes": 1, "link.bulk_lanes": 1, "link.silence": "10s"})
    vm = rig.vm(SMALL)
    vm.boot(a)
    with fake_destination() as (server, endpoint):
        a.migrate(vm.name, endpoint, precopy_passes=0, max_rate_gbit=0.001)
        lanes = {}
        while len(lanes) < 2:
            lane = Lane(server.accept()[0], b.config, server=True)
            lanes[lane.expect(Hello).lane] = lane
            lane.send(Status(Stage.COPYING, attempt=1))
        lanes[0].expect(StatePart)
        a.pause()
        wait_until(lambda: is_stopped(a.process), "the agent to stop")
        lanes[0].socket.settimeout(2.1)  # By then a heartbeat is due.
        with pytest.raises(TimeoutError):
            lanes[0].expect(Hello)
        lanes[0].socket.settimeout(PATIENCE_S)
        # Its input does not run out before the nonsense at which it hangs up.
        lanes[0].send(*[Request(4095, waiters=1)] * 400, b"\xff" * 64)
        a.resume()
        lanes[0].expect(Status)


@pytest.fixture
def bulk_lane(rig, realtime_cores):
    """One of an agent that has one core, and the id of its thread."""
    config = {"threads.realtime": True, "threads.cpus": str(realtime_cores[-1])}
    b, vm = rig.host("b", config | {"link.silence": "4s"}), rig.vm(SMALL)
    vm.expect(b)
    lane = Lane.dial(b, rig.certificate("c"), wire.hello_for(vm, id=7, lane=BULK_LANE))
    lane.expect(Status, stage=Stage.COPYING)
    names = procfs.threads(b.process.pid, "comm")
    (thread,) = (id for id, name in names.items() if name == f"receive-{BULK_LANE}")
    return b, lane, thread


def priority(thread):
    return os.sched_getparam(thread).sched_priority


@pytest.mark.own_cores
def test_a_lane_whose_core_is_full_still_sends_heartbeats(rig, bulk_lane, realtime_cores):
    _, lane, _ = bulk_lane
    lane.send(Status(Stage.COPYING))
    # It stands for other lanes of the same priority.
    spin = ["chrt", "--fifo", 5, "sh", "-c", "echo up; while :; do :; done"]
    hog = rig.adopt(Process(["taskset", "-c", realtime_cores[-1], *spin], rig.directory / "hog"))
    try:
        wait_until(hog.log.read_text, "the core to be taken")
        lane.socket.settimeout(10)
        for _ in range(3):
            lane.expect(Status)
            lane.send(Status(Stage.COPYING))
        assert hog.alive
    finally:
        hog.kill()


@pytest.mark.own_cores
def test_a_flood_of_cheap_frames_takes_a_bulk_lanes_priority_away(bulk_lane):
    b, lane, thread = bulk_lane
    with flooding(b, endless(lane, [Chunk(1, 0, data=0, zeros=wire.ALL_BLOCKS)])):
        wait_until(lambda: priority(thread) == 0, "the lane to be an ordinary thread")
    lane.socket.close()
    wait_until(lambda: priority(thread) > 0, "it to have its priority back")
