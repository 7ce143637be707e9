"""An agent gives back the memory that many moves at once have taken."""

import os
import re
from pathlib import Path

import pytest
from rig import procfs, wait_until
from rig.units import KiB
from support import spec

# glibc has eight arenas for each core. With the settings in heap.h, free() leaves 64 KiB in each.
# This is all of them on 32 cores, and does not grow with the moves that happen to overlap.
MOST_KEPT_BYTES = 256 * 64 * KiB


def holdings(host):
    """What an agent has for each move and each VM, and must let go of."""
    proc = Path(f"/proc/{host.process.pid}")
    threads = procfs.threads(host.process.pid, "comm").values()
    return dict(
        descriptors=len(os.listdir(proc / "fd")),
        shared_mappings=len(re.findall(r"^\S+ ...s ", (proc / "maps").read_text(), re.MULTILINE)),
        lanes=sum(name.startswith(("send-", "receive-", "faults")) for name in threads),
    )


def own_bytes(host):
    """Leaves out the pages of its code, whose number depends on the page cache."""
    status = Path(f"/proc/{host.process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) * KiB


@pytest.mark.heavy
@pytest.mark.skipif(bool(os.environ.get("SANITIZE")), reason="a sanitizer has its own heap")
def test_an_idle_agent_keeps_little_of_a_burst(rig, a, b):
    before = {host: (holdings(host), own_bytes(host)) for host in (a, b)}
    vms = [rig.vm(spec("16MiB", "4KiB", groups=()), name=f"vm{number}") for number in range(20)]
    for guest in [g for vm in vms for g in (vm.spawn(a), vm.spawn(b, "--incoming"))]:
        guest.wait("ready")
    for vm in vms:
        a.migrate(vm.name, b)
    assert {a.wait(vm.name).outcome for vm in vms} == {"completed"}

    def await_little_kept(host):
        most_bytes = before[host][1] + MOST_KEPT_BYTES
        wait_until(lambda: own_bytes(host) < most_bytes, f"{host.name} to give memory back")

    await_little_kept(a), await_little_kept(b)
    for vm in vms:
        vm.guests[1].ask("quit")
    for host, (had, _) in before.items():
        wait_until(
            lambda: all(count <= had[what] for what, count in holdings(host).items()),
            f"{host.name} to hold no more than {had}",
        )
