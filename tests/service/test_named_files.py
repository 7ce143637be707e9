"""An incoming VMM cannot empty a file that still holds another VM's memory."""

import pytest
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
