"""Local callers are checked, no VMM can crash or block its agent, and memory stays private."""

import base64
import contextlib
import os
import random
import re
import resource
import select
import signal
import subprocess
import sys
from pathlib import Path

import fake_vmm
import pytest
from fake_vmm import BEGIN, END, LOAD, PAUSE, RESUME, FakeVmm
from rig import wait_until
from rig.process import PATIENCE_S
from rig.units import MiB
from support import move
from support.security.hostile_vmm import CONTENT, fakes
from support.staging import SMALL, Staged
from support.wire import Chunk


def assert_still_serves(rig, a, b):
    move(rig.vm(SMALL), a, b, precopy_passes=1)


# Prints whether the agent says anything at all to this user.
CALLER = """
import socket, sys
with socket.socket(socket.AF_UNIX, int(sys.argv[2])) as s:
    try:
        s.connect(sys.argv[1])
        s.send(b"PRI * HTTP/2.0\\r\\n\\r\\nSM\\r\\n\\r\\n")
        print(bool(s.recv(100)))
    except OSError:
        print(False)
"""


def answers(host, which, user):
    name, kind = {"api": ("api.sock", 1), "vmm": ("vmm.sock", 5)}[which]
    command = ["setpriv", f"--reuid={user}", sys.executable, "-I", "-c", CALLER, name, str(kind)]
    return subprocess.check_output(command, cwd=host.directory).strip() == b"True"


@pytest.mark.parametrize("which, other", [("api", "vmm"), ("vmm", "api")])
def test_local_sockets_check_who_is_calling(rig, which, other):
    host = rig.host("a", {f"local.{which}_users": [4242]})
    host.directory.chmod(0o755)
    assert answers(host, which, user=4242)
    assert not answers(host, which, user=4343)
    assert not answers(host, other, user=4242)
    assert answers(host, other, user=0)


def lies(vmm):
    """For each lie, the attributes that it replaces."""
    address, size, file = vmm.address, vmm.size, vmm.memory
    half = size // 2
    return {
        "more than its file": dict(regions=[(address, 2 * size, 0)]),
        "an offset past its file": dict(regions=[(address, size, size)]),
        "an offset that wraps": dict(regions=[(address, size, 2**64 - size)]),
        "an address that wraps": dict(regions=[(2**64 - 4096, size, 0)]),
        "an odd address": dict(regions=[(address + 1, size, 0)]),
        "an odd size": dict(regions=[(address, size - 1, 0)]),
        "no size": dict(regions=[(address, 0, 0)]),
        "no regions": dict(regions=[], files=[]),
        "one address twice": dict(
            regions=[(address, half, 0), (address, half, half)], files=[file] * 2
        ),
        "one offset twice": dict(
            regions=[(address, half, 0), (address + half, half, 0)], files=[file] * 2
        ),
        "too few files": dict(files=[]),
        "too many files": dict(files=[file] * 100),
        "a device for memory": dict(files=[open("/dev/zero", "r+b", buffering=0)]),
        "memory that is read-only": dict(files=[open(f"/proc/self/fd/{file.fileno()}", "rb")]),
        "no userfaultfd": dict(userfaultfd=file),
        "a userfaultfd that blocks writers": dict(userfaultfd=fake_vmm.userfaultfd(features=0)),
        "no pagemap": dict(pagemap=open("/proc/self/mem", "rb")),
        "a ledger that can shrink": dict(ledger=fake_vmm.memfd(bytes(MiB))),
        "an empty ledger": dict(ledger=fake_vmm.memfd(b"", sealed=True)),
        "a ledger of noise": dict(ledger=fake_vmm.memfd(CONTENT, sealed=True)),
        "a name that is a path": dict(name="../fake"),
    }


def test_a_vmm_that_lies_as_it_attaches_is_refused(rig, a, b):
    vmm = FakeVmm(CONTENT)
    truth = dict(vars(vmm))
    for what, lie in lies(vmm).items():
        vars(vmm).update(truth | lie)
        assert not vmm.attach(a), what
    assert a.vms() == {}
    vars(vmm).update(truth)
    assert vmm.attach(a)
    assert_still_serves(rig, a, b)


def test_a_source_that_lies_about_its_address_does_not_move(rig, a, b):
    liar = FakeVmm(CONTENT)
    liar.regions = [(2**32, liar.size, 0)]
    with fakes(a, b, leaving=liar):
        assert a.wait("fake").outcome == "failed"
    assert "region 0" in a.status("fake").reason
    assert_still_serves(rig, a, b)


@pytest.mark.parametrize("state", ["unsealed", "too large", "a pipe"])
def test_a_source_whose_state_is_no_state_does_not_move(rig, a, b, state):
    liar = FakeVmm(CONTENT)
    liar.state = {
        "unsealed": lambda: fake_vmm.memfd(b"state"),
        "too large": lambda: fake_vmm.memfd(bytes(64 * MiB + 1), sealed=True),
        "a pipe": lambda: open(os.pipe()[0], "rb"),
    }[state]()
    with fakes(a, b, leaving=liar):
        assert a.wait("fake").outcome == "failed"
    assert ("over the limit" if state == "too large" else "sealed") in a.status("fake").reason
    assert RESUME in liar.commands
    assert_still_serves(rig, a, b)


@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("phase", ["precopy", "postcopy"])
def test_a_vmm_that_shrinks_its_file_ruins_only_its_own_migration(rig, a, b, phase, side):
    with fakes(a, b, until=phase) as (relay, vmms):
        vmms[side].memory.truncate(0)
        relay.cut()  # The relay may hold all that is missing, read while it was still there.
        relay.release()
        stays = (phase, side) == ("precopy", "destination")
        ended = a.wait("fake")
        assert ended.outcome == ("failed" if stays else "lost")
        assert "cut short" in ended.reason
        if (phase, side) == ("postcopy", "source"):
            # What now reads as zeros must not pass for the VM's memory.
            waiting = b.wait("fake", lambda now: "no longer has" in now.waiting_for)
            assert waiting.remaining_bytes > 0
            assert all(frame.data for frame in relay.delivered(Chunk))
            b.abandon("fake")
        assert b.wait("fake").outcome != "completed"
    assert_still_serves(rig, a, b)


def scribble(vmm, ink, start):
    size = os.fstat(vmm.ledger.fileno()).st_size - start
    content = random.Random(2).randbytes(size) if ink == "noise" else bytes([ink]) * size
    os.pwrite(vmm.ledger.fileno(), content, start)


@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("phase", ["precopy", "postcopy"])
@pytest.mark.parametrize("ink", [0x00, 0xFF, "noise"])
def test_a_vmm_that_scribbles_on_its_ledger_cannot_harm_the_agent(rig, a, b, ink, phase, side):
    host = a if side == "source" else b
    with fakes(a, b, until=phase) as (relay, vmms):
        vmm = vmms[side]
        with pytest.raises(PermissionError):
            vmm.ledger.truncate(0)
        # First the maps under a running agent, then for its heir, and then the record too.
        scribble(vmm, ink, start=4096)
        relay.release()
        assert_still_serves(rig, a, b)
        for start in (4096, 16):
            assert host.stop() == 0
            scribble(vmm, ink, start)
            host.start()
            vmm.attach(host)
            assert_still_serves(rig, a, b)


@pytest.mark.parametrize(
    "side, command",
    [("source", BEGIN), ("source", PAUSE)] + [("destination", c) for c in (BEGIN, LOAD, RESUME)],
)
def test_a_vmm_that_hangs_blocks_only_its_own_migration(rig, a, b, side, command):
    hung = FakeVmm(CONTENT, incoming=side == "destination", hangs_at=command)
    with fakes(a, b, **{"leaving" if side == "source" else "arriving": hung}) as (_, vmms):
        wait_until(lambda: command in hung.commands, "the VMM to hang")
        wait_until(b.migrations, "the destination to hear of the migration")
        assert_still_serves(rig, a, b)
        assert not a.status("fake").outcome
        if command == RESUME:
            b.wait("fake", lambda now: "to resume" in now.waiting_for)
            return
        a.cancel("fake")
        if command == PAUSE:
            # The VMM may yet save the VM and die, so b lets its copy go, and tells no ending.
            wait_until(lambda: END in vmms["destination"].commands, "b to free its VMM")
            assert not b.wait("fake", lambda now: now.kept_in).outcome
            assert "to resume" in a.status("fake").waiting_for
        else:
            assert b.wait("fake").outcome == a.wait("fake").outcome == "cancelled"


@pytest.mark.parametrize("side", ["source", "destination"])
def test_status_names_a_vmm_that_hangs_as_it_prepares(rig, side):
    a, b = (rig.host(name, {"link.silence": "1s"}) for name in "ab")
    hung = FakeVmm(CONTENT, incoming=side == "destination", hangs_at=BEGIN)
    with fakes(a, b, **{"leaving" if side == "source" else "arriving": hung}):
        wait_until(lambda: BEGIN in hung.commands, "the VMM to hang")
        host = a if side == "source" else b
        host.wait("fake", lambda now: now.waiting_for == "the VMM here to prepare")
        if side == "destination":
            a.wait("fake", lambda now: now.waiting_for == "b to prepare a VMM and its memory")
        a.cancel("fake")
        assert host.wait("fake").waiting_for == ""


def test_a_destination_that_hangs_in_load_does_not_keep_the_vm_paused(rig, b):
    a = rig.host("a", {"migration.pause_timeout": "200ms"})
    with fakes(a, b, arriving=FakeVmm(CONTENT, incoming=True, hangs_at=LOAD)) as (_, vmms):
        assert a.wait("fake").outcome == "failed"
        assert RESUME in vmms["source"].commands


def test_vmms_that_say_nothing_or_nonsense_block_no_other(rig, a, b):
    with contextlib.ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(fake_vmm.connect(a))
        babbler = FakeVmm(CONTENT)
        for packet in (b"x", CONTENT[:60000], fake_vmm.message(fake_vmm.REPLY, bytes(2))):
            assert babbler.attach(a)
            babbler.socket.send(packet)
            # Its own thread reads the socket, and answers the agent's questions.
            (hung_up := select.poll()).register(babbler.socket, select.POLLRDHUP)
            assert hung_up.poll(1000 * PATIENCE_S) and not babbler.commands
            assert list(a.vms()) == ["fake"], "its process lives, so its VM may too"
        assert_still_serves(rig, a, b)


@pytest.mark.parametrize("tls", [True, False])
def test_guest_memory_appears_in_no_log_and_on_no_disk(rig, tls):
    a, b = (rig.host(name, {"log_level": "debug"}, tls=tls) for name in "ab")
    secret = b"s3cr3t"
    content = (secret * MiB)[: 4 * MiB]
    with fakes(a, b, FakeVmm(content, state=secret * 1000), until="postcopy") as (relay, vmms):
        # With their payloads sent twice, lanes take guest memory for the next frame.
        repeats = iter([2, 2, 2])
        relay.mangle = lambda frame, payload: payload * next(repeats, 1)
        relay.release()
        assert a.wait("fake").outcome == "completed"
        for host in (a, b):
            told = host.cli("explain", "fake", "--trace", host.directory / "trace.json").stdout
            told += host.cli("explain", "fake", "--json").stdout
            told += host.cli("report", "fake", "--json").stdout
            told += host.cli("report", "fake", "--output", "-").stdout
            assert told.count("fake") >= 4
            (host.directory / "told").write_text(told)
    assert vmms["destination"].read() == content

    assert a.stop() == b.stop() == 0
    assert "lane down" in b.log.read_text()
    found = [*os.walk(a.directory), *os.walk(b.directory)]
    files = [a.log, b.log, *(Path(folder, name) for folder, _, names in found for name in names)]
    written = b"".join(file.read_bytes() for file in files if os.path.isfile(file))
    written += b"".join(os.readlink(bytes(file)) for file in files if file.is_symlink())
    for form in (secret, secret.hex().encode(), secret.hex(" ").encode(), base64.b64encode(secret)):
        assert form not in written


def test_an_agent_dumps_no_core_and_marks_guest_memory_as_not_to_be_dumped(rig):
    a, b = (rig.host(name, start=False) for name in "ab")
    for host in (a, b):
        host.wrapper = ["env", "--default-signal=QUIT", "--chdir", host.directory]
        host.start()
    with Staged(rig, a, b) as staged:
        staged.reach("postcopy")
        for pid in (a.process.pid, b.process.pid):
            smaps = Path(f"/proc/{pid}/smaps").read_text()
            flags = re.findall(r"/memfd:.*?^VmFlags:(.*?)$", smaps, re.MULTILINE | re.DOTALL)
            assert flags and all("dd" in line.split() for line in flags)

            most = resource.prlimit(pid, resource.RLIMIT_CORE)[1]
            resource.prlimit(pid, resource.RLIMIT_CORE, (most, most))
            os.kill(pid, signal.SIGQUIT)
            assert os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT).si_code == os.CLD_KILLED
