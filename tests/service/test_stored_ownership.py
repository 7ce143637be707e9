"""Marks, ledgers and records of departures and attempts still count, whichever release wrote them.

Each folder in `stored` is from that commit: see stored/record.py.
"""

import json
import lzma
import os
import re
import shutil
from pathlib import Path

import pytest
from fake_vmm import RESUME, FakeVmm, memfd
from rig import RigError, wait_until
from stored.record import ATTRIBUTE, MEMORY, listing, recorded
from support import assert_runs_on
from support.marks import staleness
from support.released import assert_holds
from support.staging import SMALL


def boot(rig, host):
    return rig.vm(SMALL, name="db").boot(host)


def put_mark(rig, monkeypatch, storage, mark):
    """Returns a function that reads the mark as it is then."""
    (shared := rig.directory / "shared").mkdir(exist_ok=True)
    if storage == "directory":
        monkeypatch.setenv("PAGEFERRY_FENCE", str(shared))
        (shared / "db").write_bytes(mark)
        return (shared / "db").read_bytes
    monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(image := shared / "disk"))
    image.touch()
    os.setxattr(image, ATTRIBUTE, mark)
    return lambda: os.getxattr(image, ATTRIBUTE)


def link_departure(host, text):
    (folder := Path(f"{host.vmm_socket}.left")).mkdir()
    (folder / "db").symlink_to(text)


@recorded("*.mark")
def test_a_boot_keeps_the_entries_of_a_mark_and_makes_them_stale(rig, a, monkeypatch, file):
    read_mark = put_mark(rig, monkeypatch, file.stem, before := file.read_bytes())
    assert_runs_on(boot(rig, a))
    assert staleness(before)

    def are_all_stale():
        now = staleness(read_mark())
        return all(now.get(entry) for entry in staleness(before))

    wait_until(are_all_stale, "the old entries to be stale")


@recorded("[di]*.left")
def test_a_mark_that_has_seen_the_departure_admits_a_failover(rig, monkeypatch, file):
    link_departure(a := rig.host("a", start=False), file.with_suffix(".link").read_text())
    put_mark(rig, monkeypatch, file.stem, b"")
    with pytest.raises(RigError, match="would run twice if b has it"):
        boot(rig, a)
    Path(f"{a.vmm_socket}.left/db").unlink()
    Path(f"{a.vmm_socket}.left/db").symlink_to(file.read_text())
    put_mark(rig, monkeypatch, file.stem, file.with_suffix(".mark").read_bytes())
    assert_runs_on(boot(rig, a))


@recorded("unfenced.l*")
def test_a_departure_leads_to_the_host_that_runs_the_vm(rig, b, file):
    a = rig.host("a", start=False)
    text = re.sub(r"127[.\d]+", b.endpoint.address, file.read_text())
    if file.suffix == ".link":
        link_departure(a, text)
    else:
        (folder := a.config["state_dir"] / "left").mkdir(parents=True)
        (folder / "db").write_text(text)
    a.start()
    boot(rig, b)
    with pytest.raises(RigError, match="has moved to b and runs there"):
        boot(rig, a)


@recorded("*.ledger.xz")
def test_an_agent_picks_up_the_move_in_a_ledger(rig, file):
    role = file.name.split(".")[0]
    then = json.loads(file.with_name("ledgers.json").read_text())[role]
    host = rig.host("a" if role == "source" else "b", own_network=True)
    vmm = FakeVmm(MEMORY, "db", incoming=role == "destination")
    vmm.ledger = memfd(lzma.decompress(file.read_bytes()), sealed=True, name=then["name"])
    assert vmm.attach(host)
    (move,) = wait_until(host.migrations, "the move to be picked up")
    assert_holds(move, then["move"])
    if role == "source":  # The pause may have timed out already.
        host.cli("cancel", move.id)
        wait_until(lambda: RESUME in vmm.commands, "the paused VM to be resumed")


@recorded("libvirt.attempts")
def test_a_move_by_qemu_itself_is_listed_as_it_was(rig, file):
    (host := rig.host("a", start=False)).config["state_dir"].mkdir()
    shutil.copy(file, host.config["state_dir"])
    host.start()
    then = json.loads(file.with_name("attempts.json").read_text())
    for move in then["migrations"]:
        move.pop("started_steady_ms", None)  # It holds only until the host reboots.
    assert_holds(json.loads(listing(host)), then)
