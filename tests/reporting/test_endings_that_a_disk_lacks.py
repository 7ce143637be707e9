"""What an agent says of a move whose ending its disk lacks."""

import json
import time

import pytest
from rig import wait_until
from rig.network import loopback_address
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy
WANT_VM = 1


class Managed:
    """A move in precopy, which goes on since no downtime is allowed, and the source's record."""

    def __init__(self, rig, a):
        address = loopback_address()
        self.a, self.b = a, rig.host(address, {"link.listen": address})
        self.vm = rig.vm(SMALL, flags=["--ticket", "7"])
        self.leaving = self.vm.boot(a)
        self.id = self.begin(request=1)
        self._file = a.config["state_dir"] / f"{self.id}.migration"
        self._record = self._file.read_bytes()

    def begin(self, request):
        self.arriving = self.vm.expect(self.b)
        self.leaving.ask("steer", request=request, destination=self.b.name)
        wait_until(lambda: len(self.a.migrations()) == request, "the migration to begin")
        return self.a.wait(self.vm.name, lambda now: now.passes > 0).id

    def restart_source(self, disk):
        self.a.kill()
        if disk == "old":
            self._file.write_bytes(self._record)
        self.a.start()


@pytest.mark.parametrize("disk", ["old", "good"])
def test_a_source_shows_no_ending_that_its_peer_then_changes(rig, a, disk):
    move = Managed(rig, a)
    move.leaving.ask("steer", request=1, destination=move.b.name, max_downtime_ms=60_000)

    def has_moved():
        move.arriving.ask("steer", flags=WANT_VM)
        return a.status(move.id).outcome == "completed"

    wait_until(has_moved, "the VM to move", every=0.05)
    move.leaving.process.wait()
    move.b.pause()
    move.restart_source(disk)
    meanwhile = a.status(move.id).outcome
    move.b.resume()
    wait_until(lambda: a.status(move.id).outcome == "completed", "the peer's answer")
    assert not meanwhile or meanwhile == "completed"


@pytest.mark.parametrize("disk", ["old", "good"])
def test_a_vmm_that_runs_is_not_said_to_have_ended(rig, a, disk):
    move = Managed(rig, a)
    move.leaving.ask("steer", flags=WANT_VM, request=1, destination=move.b.name)
    a.wait(move.id)
    move.arriving.process.wait()
    assert move.leaving.ending() == "stayed"
    wait_until(lambda: a.vms()[move.vm.name].state == "running", "the source to be free again")
    later = move.begin(request=2)
    move.restart_source(disk)
    wait_until(lambda: a.status(later).phase == "precopy", "the later move to go on")
    assert "QEMU here ended" not in (a.status(move.id).reason or "")
    assert "QEMU here ended" not in a.wait(move.id).reason


@pytest.mark.parametrize("disk", ["failing", "good"])
def test_explain_says_that_it_lacks_what_the_disk_did_not_take(rig, a, b, disk):
    with Staged(rig, a, b) as move:
        file = move.reach("precopy").a.config["state_dir"] / f"{move.id}.recording"
        if disk == "failing":  # The agent follows no link, so each save fails as on a full disk.
            (link := rig.directory / "link").symlink_to("nowhere")
            link.rename(file)
        move.reach("finish").relay.answers_after_s = 2  # The disk is mended before the debrief.
        debrief_at = time.monotonic() + 2
        move.assert_moves()
        if disk == "failing":
            time.sleep(0.5)
            file.unlink()
        was_mended_in_time = time.monotonic() < debrief_at
        told = json.loads(a.cli("explain", move.id, "--json").stdout)
    causes = {part["cause"] for part in told.get("blackout", {}).get("parts", [])}
    gaps = {gap["cause"] for gap in told["missing"]} - {"source_part"}  # That is of faults.
    assert "vmm_save" in causes or (gaps and not was_mended_in_time)
