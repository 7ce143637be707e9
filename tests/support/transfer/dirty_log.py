"""What test_dirty_log.py shares with other tests."""

from support import ENDLESS, QUERIES, REWRITER, assert_moved, spec
from support.wire import CleanRange

# A log that starts with every bit set would make up for writes that the mover forgets.
LOG = {"dirty_log": True, "log_starts_empty": True}


def logged(page_size="4KiB", **more):
    groups = [{**QUERIES, "range": [0, 0.5]}, {**REWRITER, "range": [0, 0.5], "ops_per_s": 500}]
    return spec("16MiB", page_size, **{"groups": groups, **LOG, **more})


def kept_blocks(relay):
    """How many blocks the source has vouched for after the pause, without comparing them."""
    masks = {}
    for keep in relay.delivered(CleanRange):
        masks |= keep.masks()
    return sum(mask.bit_count() for mask in masks.values())


def await_hold(guest, point, trigger=lambda: None):
    """Returns once the guest waits at `point`. It will not wait there again."""
    before = len(guest.events("held"))
    guest.hold(point)
    trigger()
    assert guest.wait("held", before + 1)["point"] == point
    guest.ask("on", point=point, action="none")


class Precopy:
    """A migration that has delivered all memory once, and goes on with precopy until it is told."""

    def __init__(self, rig, a, b, relay, vm_spec, verify=False, flags=()):
        self.a, self.b, self.vm = a, b, rig.vm(vm_spec, flags=flags)
        self.leaving, self.arriving = self.vm.boot(a), self.vm.expect(b)
        self.id = a.migrate(self.vm.name, relay, ENDLESS, verify=verify).id
        self.make_passes()

    def make_passes(self):
        """Returns once a whole pass has begun and ended."""
        enough = self.a.status(self.id).passes + 3
        return self.a.wait(self.id, lambda now: now.passes >= enough)

    def switch_over(self):
        self.a.switch_over(self.id)

    def assert_moves(self):
        assert_moved(self.vm, self.a, self.b, self.leaving, self.arriving)
        return self.a.status(self.id)
