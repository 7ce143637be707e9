"""A host begins no more moves than its limit, however the orders come."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from fake_vmm import FakeVmm
from rig import ApiError

pytestmark = pytest.mark.heavy


def test_orders_that_come_together(rig):
    a, b = rig.host("a", {"migration.peer_timeout": "1h"}), rig.host("b")
    vmms = [FakeVmm(bytes(4096), f"vm{n}") for n in range(64)]
    assert all(vmm.attach(a) for vmm in vmms)
    b.pause()  # No move ends.

    def begins(vmm):
        try:
            return bool(a.migrate(vmm.name, b))
        except ApiError as refusal:
            assert "migrations are under way already" in str(refusal)
            return False

    assert all(map(begins, vmms[:31]))
    with ThreadPoolExecutor(33) as callers:
        begun = list(callers.map(begins, vmms[31:]))
    b.kill()
    assert sum(begun) == 1
