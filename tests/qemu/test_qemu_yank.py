"""An operator who frees a QEMU that hangs yanks all that it lists."""

import pytest
from support.images import finish
from support.qemu.machines import pair
from support.qemu.settings import held_before_the_handover

pytestmark = pytest.mark.heavy


def test_a_yank_in_the_pause_spares_the_adapters_monitor(rig, a, b, qemu):
    _, arriving = pair(rig, a, b, qemu, [], [])
    listed = arriving.monitor.execute("query-yank")
    others = [each for each in listed if "monitor" not in each.get("id", "")]  # Than the test's.
    assert {"type": "chardev", "id": "pageferry"} in others
    with held_before_the_handover(a, b):
        arriving.monitor.execute("yank", {"instances": others})
    assert finish(a, b) == "completed" and arriving.status() == "running"
    assert arriving._qtest.recv(1) == b""
