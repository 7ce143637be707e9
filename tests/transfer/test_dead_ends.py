"""A move whose lanes are up and get nothing through says so, and ends with the VM in its place."""

import contextlib
import time

import pytest
from rig import wait_until
from support import is_stopped, spec
from support.relay import Relay, all_but, nothing
from support.staging import SMALL_STORM, Staged
from support.wire import Chunk

pytestmark = [pytest.mark.heavy, pytest.mark.own_cores]

# Both hosts believe in an MTU of 9000. The first is the control.
MTUS = pytest.mark.parametrize("far_mtu, outcome", [(9000, "completed"), (1500, "failed")])


def move_over(rig, far_mtu, **how):
    """What is over `far_mtu` is dropped in silence. Returns the ending, and the VMM that was to get
    the VM."""
    rig.config["link.silence"] = "250ms"
    a, b = (rig.host(name, own_network=True) for name in "ab")
    pair = f"near mtu 9000 gso_max_segs 1 type veth peer name far mtu {far_mtu}"
    a.network.ip(f"link add {pair} netns {b.network.pid}")
    a.network.ip("addr add 10.9.0.2/24 dev near", "link set near up")
    b.network.ip("addr add 10.9.0.1/24 dev far", "link set far up")
    b.network.ip("route replace 10.9.0.0/24 dev far advmss 8960")
    vm = rig.vm(spec("16MiB", "4KiB"))
    _, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b.endpoint._replace(address="10.9.0.1"), **how)
    wait_until(lambda: a.status(vm.name).outcome, "an ending", timeout=40)
    return a.status(vm.name), arriving


@MTUS
def test_precopy_over_a_path_that_drops_large_packets_fails(rig, far_mtu, outcome):
    rig.config["migration.peer_timeout"] = "5s"
    ended, _ = move_over(rig, far_mtu)
    assert ended.outcome == outcome, ended.reason
    assert ("MTU" in ended.reason) == (outcome == "failed")


@MTUS
def test_no_vm_is_handed_over_into_a_path_that_drops_large_packets(rig, far_mtu, outcome):
    rig.config["migration.pause_timeout"] = "5s"
    ended, arriving = move_over(rig, far_mtu, precopy_passes=0)
    assert ended.outcome == outcome, ended.reason
    assert bool(arriving.events("resumed")) == (outcome == "completed")


@pytest.mark.parametrize("refused, outcome", [([], "completed"), (["bulk"], "failed")])
def test_precopy_ends_if_a_lane_breaks_and_cannot_connect_again(rig, refused, outcome):
    rig.config["migration.peer_timeout"] = "5s"
    a, b = rig.host("a"), rig.host("b")
    vm = rig.vm(spec("16MiB", "4KiB"))
    vm.boot(a), vm.expect(b)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(all_but(8, lambda frame: isinstance(frame, Chunk)))
        a.migrate(vm.name, relay)
        relay.wait_for_held(Chunk)
        wait_until(lambda: len(relay.lanes()) == 16, "all lanes")

        # New connections fail, as when a firewall's table is full or a certificate has expired.
        relay.closed_channels = refused
        lane = next(lane for lane in relay.lanes("bulk") if lane.held)
        relay._loop.call_soon_threadsafe(lane.abort)
        wait_until(lambda: not lane.open, "the lane to break")
        relay.hold(nothing)

        wait_until(lambda: a.status(vm.name).outcome, "an ending", timeout=40)
        ended = a.status(vm.name)
        assert ended.outcome == outcome, ended.reason
        assert ("to acknowledge" in ended.reason) == bool(refused)


def test_a_stall_of_the_source_is_not_taken_for_the_destinations_silence(rig):
    """The destination drops the silent lanes, but waits for twice its own `peer_timeout`."""
    a = rig.host("a", {"migration.peer_timeout": "2s", "link.silence": "1s"})
    b = rig.host("b")
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        time.sleep(0.5)  # So that no acknowledgement lies unread.
        a.pause()
        wait_until(lambda: is_stopped(a.process), "the agent to stop")
        move.relay.cut()
        move.go_on()
        time.sleep(2.5)
        a.resume()
        ended = a.wait(move.id)
        assert ended.outcome == "completed", ended.reason


def test_both_hosts_say_that_no_memory_arrives_in_postcopy(rig):
    a, b = (rig.host(name, {"link.silence": "1s"}) for name in "ab")
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("postcopy")
        a.wait(move.id, lambda now: "b to acknowledge what was sent" in now.waiting_for)
        b.wait(move.id, lambda now: "memory from a, of which none" in now.waiting_for)
        move.go_on()
        assert a.wait(move.id).outcome == "completed"


@pytest.mark.parametrize(
    "point, source_says, destination_says",
    [
        ("pause", "the VMM here to pause", "a to send the VM's state"),
        ("load", "the VMM on b to load", "the VMM here to load"),
        ("loaded", "the VMM on b to load", "a to hand the VM over"),
        ("resume", "b, which has all of the VM, to finish", "the VMM here to resume"),
    ],
)
def test_both_ends_say_what_a_move_that_stands_still_waits_for(
    rig, point, source_says, destination_says
):
    rig.config["migration.pause_timeout"] = "10min"
    a, b = rig.host("a"), rig.host("b")
    with Staged(rig, a, b) as staged:
        staged.reach(point)
        staged.relay.hold(nothing)  # Or the source would soon name that wait instead.
        a.wait(staged.id, lambda now: now.waiting_for.startswith(source_says))
        b.wait(staged.id, lambda now: now.waiting_for.startswith(destination_says))
        time.sleep(2)
        assert a.status(staged.id).waiting_for.startswith(source_says)
        staged.assert_moves()
