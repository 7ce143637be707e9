"""A page that the host refuses, or has lost to a memory error, harms no VM and stops no agent."""

import os
import struct
from pathlib import Path

import pytest
from rig import procfs, wait_until
from rig.api import ApiError
from rig.process import Process
from rig.units import MiB
from support import ENDLESS, QUERIES, assert_healthy, assert_moved, need_hugetlb, spec
from support.known import known_issue, the_known_issue
from support.shims import preloading
from support.staging import SMALL_STORM, STORM, Staged, restart
from support.wire import BLOCK, CHUNK, Hello, Lane

pytestmark = pytest.mark.heavy

BUS_ADRERR, BUS_MCEERR_AR = 2, 4
PLENTY = MiB


def host_with_little_room(rig, name, memfd, room):
    """A host whose memfds of that name can be given only `room` bytes."""
    (folder := rig.directory / "tmpfs").mkdir()
    script = f'mount -t tmpfs -o size={room + BLOCK} tmpfs "$0" && echo >"$0/up" && exec sleep inf'
    holder = rig.adopt(Process(["unshare", "--mount", "sh", "-c", script, folder], os.devnull))
    folder = Path(f"/proc/{holder.pid}/root{folder}")
    wait_until(lambda: (folder / "up").exists() and (folder / "up").stat().st_size, "the tmpfs")
    host = rig.host(name, start=False)
    host.wrapper = preloading(rig, "no_room_for_memfd.c", SHORT_MEMFD=memfd, SHORT_TMPFS=folder)
    host.start()
    return host


@pytest.mark.parametrize("room", [PLENTY, 0])
def test_no_room_for_the_masks_of_the_log_loses_no_vm(rig, b, room):
    a = host_with_little_room(rig, "a", "pageferry-dirty-log", room)
    vm = rig.vm(spec("16MiB", "4KiB", dirty_log=True))
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b)
    assert_moved(vm, a, b, leaving, arriving)


# This VM's ledger has a page for its header, two for its bitmaps, and 256 KiB of fingerprints.
@pytest.mark.parametrize("room", [PLENTY, 128 << 10, BLOCK, 0])
def test_no_room_for_the_sources_ledger_leaves_no_stale_byte(rig, b, room):
    a = host_with_little_room(rig, "a", "pageferry-ledger", room)
    vm = rig.vm(spec("64MiB", "4KiB", groups=[]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    try:
        a.migrate(vm.name, b, precopy_passes=ENDLESS)
        now = a.wait(vm.name, lambda now: now.outcome or now.passes >= 2)
        refusal = now.reason
    except ApiError as error:
        refusal = str(error)
    if refusal:
        assert room < PLENTY and "this host has no memory left" in refusal
        assert_healthy(leaving)
        return

    # As a balloon does. No scan may see a part of the chunk gone.
    a.pause()
    for offset in range(0, CHUNK, BLOCK):
        leaving.ask("punch", offset=offset)
    a.resume()
    a.switch_over(vm.name)
    assert a.wait(vm.name).outcome == "completed"
    arriving.ending()
    assert arriving.verify()["bad_units"] == 0
    assert room == PLENTY, "it has moved with a ledger that no later agent could have read"


@pytest.mark.parametrize("room", [BLOCK, 0])
def test_no_room_for_the_destinations_ledger_leaves_the_vm_at_the_source(rig, a, room):
    b = host_with_little_room(rig, "b", "pageferry-ledger", room)
    vm = rig.vm(spec("64MiB", "4KiB"))
    leaving, _ = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b)
    ended = a.wait(vm.name)
    assert ended.outcome == "failed" and "this host has no memory left" in ended.reason
    assert_healthy(leaving)


def test_a_peers_hello_does_not_take_the_hosts_memory(rig):
    b = rig.host("b", {"launcher.command": ["true"], "launcher.timeout": "1h"})
    largest = struct.pack("<QQ", 16 << 40, 4096)
    lane = Lane.dial(b, rig.certificate("c"), Hello(id=1, may_begin=True, vm=b"x", shapes=largest))
    lane.receive()
    files = procfs.descriptors(b.process.pid, "memfd:")
    taken = sum(Path(file).stat().st_blocks * 512 for file in files)
    assert taken < 64 * MiB, f"one hello has taken {taken >> 20} MiB"


def host_with_a_bad_page(rig, code, name="a", mib=22):
    """Once its file `poison` exists, a VM of that size has lost its last page there."""
    host = rig.host(name, start=False)
    host.poison = rig.directory / "poison"
    shim = dict(POISON_WHEN=host.poison, POISON_BYTES=mib * MiB, POISON_CODE=code)
    shim |= {"POISON_ARRIVING": 1} if name == "b" else {}
    host.agent_wrapper = preloading(rig, "poison_a_page.c", **shim)
    host.start()
    return host


def poison(host):
    host.poison.touch()
    wait_until(lambda: " ---s " in Path(f"/proc/{host.process.pid}/maps").read_text(), "poison")


def half_used(rig, memory):
    vm = rig.vm(spec(memory, "2MiB", [{**QUERIES, "range": [0, 0.5]}]))
    need_hugetlb(vm)
    return vm


@pytest.mark.parametrize("code", [BUS_MCEERR_AR, BUS_ADRERR])
def test_a_poisoned_page_in_postcopy_is_named_and_stops_no_other_vm(rig, b, code):
    a = host_with_a_bad_page(rig, code)
    sick, healthy = half_used(rig, "22MiB"), half_used(rig, "64MiB")
    for vm in (sick, healthy):
        leaving, arriving = vm.boot(a), vm.expect(b)
        # Faults pass the cap, which only makes postcopy last.
        a.migrate(vm.name, b, precopy_passes=0, max_rate_gbit=0.001)
        arriving.wait("resumed")
    poison(a)

    a.set_max_rate(0, sick.name)
    stuck = a.wait(sick.name, lambda now: "cannot be read" in now.waiting_for)
    page = int(stuck.waiting_for.split("the page at ")[1].split()[0], 16)
    assert 20 * MiB <= page < 22 * MiB and not stuck.outcome
    a.set_max_rate(0, healthy.name)
    assert_moved(healthy, a, b, leaving, arriving)


def test_a_poisoned_page_in_precopy_fails_the_move_and_the_vm_runs_on(rig, b):
    a = host_with_a_bad_page(rig, BUS_MCEERR_AR)
    vm = half_used(rig, "22MiB")
    leaving, _ = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, ENDLESS, max_rate_gbit=0.001)
    a.wait(vm.name, lambda now: now.transferred_bytes > 0)
    poison(a)
    a.set_max_rate(0, vm.name)
    ended = a.wait(vm.name)
    assert ended.outcome == "failed" and "look for a memory error" in ended.reason
    assert_healthy(leaving)


def test_a_vcpu_that_waits_for_a_poisoned_page_keeps_no_other_waiting(rig, b):
    a = host_with_a_bad_page(rig, BUS_MCEERR_AR, mib=512)
    reader = dict(vcpus=1, record="4KiB", ops_per_s=10, phase="after_switchover")
    groups = [{**reader, "range": [0, 0.9]}, {**reader, "range": [255 / 256, 1]}]
    vm = rig.vm(spec("512MiB", "2MiB", groups))
    need_hugetlb(vm)
    _, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("resume")
    a.migrate(vm.name, b, precopy_passes=0, max_rate_gbit=0.001)
    arriving.wait("held")
    poison(a)
    arriving.release()
    before = a.wait(vm.name, lambda now: "cannot be read" in now.waiting_for)
    served = b.status(vm.name).faults.count
    b.wait(vm.name, lambda now: now.faults.count > served + 30)
    assert a.status(vm.name).reconnects < before.reconnects + 50
    assert arriving.report()["bad_reads"] == 0


def test_a_poisoned_page_at_the_destination_is_named_and_discards_nothing(rig, a):
    b = host_with_a_bad_page(rig, BUS_MCEERR_AR, "b")
    vm = half_used(rig, "22MiB")
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=0, max_rate_gbit=0.001)
    arriving.wait("resumed")
    poison(b)
    a.set_max_rate(0, vm.name)
    b.wait(vm.name, lambda now: "look for a memory error" in now.waiting_for)

    # The error was only acted out, so an agent without it finds all that it needs.
    b.kill()
    b.agent_wrapper = []
    restart(b)
    assert_moved(vm, a, b, leaving, arriving)


def test_a_destination_that_meets_a_poisoned_page_in_the_pause_is_not_given_the_vm(rig, a):
    b = host_with_a_bad_page(rig, BUS_MCEERR_AR, "b")
    vm = half_used(rig, "22MiB")
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    arriving.hold("load")
    a.migrate(vm.name, b, precopy_passes=0, max_rate_gbit=0.001)
    arriving.wait("held")
    poison(b)
    a.set_max_rate(0, vm.name)
    ended = a.wait(vm.name)
    assert ended.outcome == "failed" and "look for a memory error" in ended.reason
    assert_healthy(leaving)


def test_a_poisoned_page_does_not_end_an_agent_that_lends(rig, a):
    b = host_with_a_bad_page(rig, BUS_MCEERR_AR, "b")
    vm = rig.vm(spec("22MiB", "2MiB", [{**QUERIES, "range": [0, 0.5]}], lend_pages=True))
    need_hugetlb(vm)
    _, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=0, lend_pages=True, max_rate_gbit=0.001)
    arriving.wait("resumed")
    poison(b)
    a.set_max_rate(0, vm.name)
    b.wait(vm.name, lambda now: "look for a memory error" in now.waiting_for)


# The source's ledger of this VM has its header in page 0, what is settled in page 1, what has been
# sent in page 2, and then fingerprints.
LEDGER_VM = spec("64MiB", "4KiB")
HEADER, SETTLED, SENT, FINGERPRINTS = 0, 1, 2, 10


def host_with_a_bad_ledger(rig, name, page, least_bytes=0):
    host = rig.host(name, start=False)
    host.poison = rig.directory / "poison"
    shim = dict(POISON_WHEN=host.poison, POISON_PAGE=page, POISON_BYTES=least_bytes)
    host.agent_wrapper = preloading(rig, "poison_a_ledger.c", **shim)
    host.start()
    return host


@pytest.mark.parametrize("page", [SETTLED, SENT, FINGERPRINTS])
def test_a_source_does_without_a_poisoned_page_of_its_ledger_in_postcopy(rig, b, page):
    a = host_with_a_bad_ledger(rig, "a", page)
    with Staged(rig, a, b, spec("64MiB", "4KiB", (QUERIES, STORM))) as staged:
        staged.reach("postcopy")
        a.kill()
        a.poison.touch()
        restart(a)
        staged.assert_moves()


@pytest.mark.parametrize("page", [SETTLED, SENT, FINGERPRINTS])
def test_a_poisoned_page_of_the_sources_ledger_leaves_no_stale_byte(rig, b, page):
    a = host_with_a_bad_ledger(rig, "a", page)
    vm = rig.vm(spec("64MiB", "4KiB", groups=[]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=ENDLESS * 1000)
    a.wait(vm.name, lambda now: now.passes >= 2)
    a.kill()
    a.poison.touch()
    for offset in range(0, CHUNK, BLOCK):
        leaving.ask("punch", offset=offset)
    restart(a)
    a.wait(vm.name, lambda now: now.phase == "precopy")
    a.switch_over(vm.name)
    assert a.wait(vm.name).outcome == "completed"
    arriving.ending()
    assert arriving.verify()["bad_units"] == 0


def test_a_poisoned_page_of_fingerprints_ends_no_agent(rig, b):
    a = host_with_a_bad_ledger(rig, "a", FINGERPRINTS)
    vm = rig.vm(spec("64MiB", "4KiB", groups=[]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=ENDLESS * 1000)
    a.wait(vm.name, lambda now: now.passes >= 2)
    a.poison.touch()
    maps = Path(f"/proc/{a.process.pid}/maps")
    wait_until(lambda: maps.read_text().count("pageferry-ledger") > 1, "the page to be lost")
    leaving.ask("punch", offset=33 * CHUNK)  # Its fingerprint lies in that page.
    a.switch_over(vm.name)
    assert a.wait(vm.name).outcome == "completed"
    arriving.ending()
    assert arriving.verify()["bad_units"] == 0


@known_issue("it may be halfway through a step, so it leaves the page to the next agent")
def test_a_poisoned_page_of_a_ledgers_bitmaps_ends_no_agent(rig, b):
    a = host_with_a_bad_ledger(rig, "a", SENT)
    vm = rig.vm(spec("64MiB", "4KiB", groups=[]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.hold("pause")
    a.migrate(vm.name, b, precopy_passes=1)
    leaving.wait("held")
    a.poison.touch()
    agent, maps = a.process, Path(f"/proc/{a.process.pid}/maps")
    wait_until(
        lambda: not agent.alive or maps.read_text().count("pageferry-ledger") > 1, "the error"
    )
    for offset in range(0, CHUNK, BLOCK):
        leaving.ask("punch", offset=offset)
    leaving.release()
    wait_until(lambda: not agent.alive or arriving.events("ended"), "the page to be touched")
    with the_known_issue():
        assert agent.alive
    assert arriving.verify()["bad_units"] == 0


@pytest.mark.parametrize("at, page", [("a", HEADER), ("b", HEADER), ("b", SETTLED)])
def test_a_ledger_that_is_lost_to_poison_stops_no_other_vm(rig, at, page):
    # More than the smaller VM's ledger has. A source's has room for the state too.
    least_bytes = (200 << 10) + (64 << 20) if at == "a" else 8 << 10
    host = host_with_a_bad_ledger(rig, at, page, least_bytes)
    a, b = (host, rig.host("b")) if at == "a" else (rig.host("a"), host)
    with Staged(rig, a, b, LEDGER_VM) as sick, Staged(rig, a, b, SMALL_STORM) as healthy:
        sick.reach("resume"), healthy.reach("postcopy")
        host.kill()
        host.poison.touch()
        restart(host)
        wait_until(lambda: "look for a memory error" in host.log.read_text(), "the refusal")
        healthy.assert_moves()
        assert not host.status(sick.id).outcome
