"""A file that holds a VM's memory is not emptied for another VMM, nor sent once written over."""

import pytest
from rig import wait_until
from support.known import known_issue, the_known_issue
from support.shims import c_vmm

pytestmark = pytest.mark.heavy


@pytest.fixture
def start(rig):
    run = c_vmm(rig, "named_file_vmm.c")

    def start(host, file, how, own="none"):
        """Returns the VMM, with the `error` of its attaching. The file lies on a tmpfs."""
        vmm = run(host.vmm_socket, "db", rig.truths / file, how, own)
        vmm.error = vmm.wait("attached")["error"]
        return vmm

    return start


@pytest.mark.parametrize("own", ["none", "lockf", "lockf-after", "ofd-unlock", "part"])
@pytest.mark.parametrize("old_vmm", ["lives", "has died"])
def test_the_file_of_a_vm_in_postcopy_is_not_emptied_for_another(a, b, start, old_vmm, own):
    leaving, arriving = start(a, "a-db", "boot", own), start(b, "b-db", "incoming", own)
    assert not leaving.error and not arriving.error
    move = a.migrate("db", b, 0, max_rate_gbit=0.001).id
    arriving.wait("resumed")
    if old_vmm == "has died":
        leaving.process.kill()
        leaving.process.wait()
    intruder = start(a, "a-db", "incoming", "part" if own == "part" else "none")
    a.set_max_rate(0, move)
    assert b.wait(move).outcome == "completed"
    assert arriving.ask("check")["wrong_words"] == 0
    assert "in use by another VM" in intruder.error
    # Nothing proves that the intruder has written no block.
    assert a.wait(move).audit == ("clean" if old_vmm == "lives" else "unknown")


@pytest.mark.parametrize(
    "damage, agent", [("trunc", "lives"), ("zero", "lives"), ("trunc", "restarts")]
)
def test_memory_that_a_refused_vmm_has_written_is_not_delivered(a, b, start, damage, agent):
    leaving, arriving = start(a, "a-db", "boot"), start(b, "b-db", "incoming")
    move = a.migrate("db", b, 0, max_rate_gbit=0.001).id
    arriving.wait("resumed")
    wait_until(lambda: "kept the probes" in a.log.read_text(), "the probes to be read")
    leaving.process.kill()
    leaving.process.wait()
    if agent == "restarts":
        a.kill()
    assert "in use by another VM" in start(a, "a-db", "incoming", damage).error
    if agent == "restarts":
        a.start()
    a.cli("max-rate", "none", move)
    assert "written over" in a.wait(move).reason
    assert a.wait(move).outcome == "lost"
    assert b.wait(move, lambda now: "no longer has" in now.waiting_for).remaining_bytes > 0


@known_issue("a VMM that writes its file before it attaches loses a VM in postcopy")
def test_a_vm_arrives_though_a_refused_vmm_has_written_its_file(a, b, start):
    leaving, arriving = start(a, "a-db", "boot"), start(b, "b-db", "incoming")
    move = a.migrate("db", b, 0, max_rate_gbit=0.001).id
    arriving.wait("resumed")
    leaving.process.kill()
    leaving.process.wait()
    assert start(a, "a-db", "boot", "zero").error
    a.set_max_rate(0, move)
    outcome = a.wait(move).outcome
    with the_known_issue():
        assert outcome == "completed" and arriving.ask("check")["wrong_words"] == 0


def test_a_sound_vm_is_not_called_stale_after_a_refused_vmm_has_written_its_file(a, b, start):
    leaving, arriving = start(a, "a-db", "boot", "tracked"), start(b, "b-db", "incoming", "held")
    move = a.migrate("db", b, 2).id
    arriving.wait("resumed")
    a.wait(move, lambda now: now.phase == "postcopy" and now.remaining_bytes == 0)
    leaving.process.kill()
    leaving.process.wait()
    assert start(a, "a-db", "boot", "zero").error
    assert arriving.ask("check")["wrong_words"] == 0
    ended = a.wait(move, lambda now: now.outcome and now.audit)
    assert (ended.outcome, ended.audit) == ("completed", "unknown")


def test_a_vm_can_come_back_into_the_file_that_it_has_left(a, b, start):
    leaving, _ = start(a, "a-db", "boot"), start(b, "b-db", "incoming")
    assert a.wait(a.migrate("db", b).id).outcome == b.wait("db").outcome == "completed"
    leaving.process.wait()
    back = start(a, "a-db", "incoming")
    assert not back.error
    assert b.wait(b.migrate("db", a).id).outcome == "completed"
    assert back.ask("check")["wrong_words"] == 0


@pytest.mark.parametrize("own", ["none", "part"])
def test_no_vm_boots_in_the_file_of_one_that_has_arrived(a, b, start, own):
    start(a, "a-db", "boot", own), start(b, "b-db", "incoming", own)
    assert a.wait(a.migrate("db", b).id).outcome == "completed"
    assert "in use by another VM" in start(a, "b-db", "boot", own).error
