"""A restart of an agent whose state_dir is frozen."""

import fcntl
import os
import shutil
import signal
import subprocess
import time

import pytest
from rig import procfs, wait_until
from rig.units import MiB
from support import QUERIES, spec
from support.known import known_issue, the_known_issue

pytestmark = pytest.mark.heavy


@pytest.fixture
def volume(rig):
    if not shutil.which("mkfs.xfs") or not os.path.exists("/dev/loop-control"):
        pytest.skip("this machine has no mkfs.xfs, or no loop devices")
    (folder := rig.directory / "disk").mkdir()
    (file := rig.directory / "volume").touch()
    os.truncate(file, 300 * MiB)
    subprocess.run(["mkfs.xfs", "-q", file], check=True)
    subprocess.run(["mount", "-o", "loop", file, folder], check=True)
    yield folder
    subprocess.run(["umount", "--lazy", folder], check=True)


def is_locked(path):
    with open(path) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


@known_issue("the agent stops serving, and keeps its lock while a thread waits for the disk")
def test_an_agent_that_is_told_to_stop_serves_faults_or_makes_way(rig, b, volume):
    a = rig.host("a", {"state_dir": volume / "state"})
    vm = rig.vm(spec("256MiB", "4KiB", [dict(QUERIES, vcpus=1, ops_per_s=20)]))
    vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=0, max_rate_gbit=0.001)
    a.wait(vm.name, lambda move: move.phase == "postcopy")
    (lock,) = [*a.directory.rglob("agent.lock"), *volume.rglob("agent.lock")]
    assert is_locked(lock)

    def waits_for_the_disk():
        return any("freeze" in at or "rwsem" in at for at in procfs.threads(pid, "wchan").values())

    pid = a.process.pid
    # The thaw comes when the pipe closes, so it also comes if this process is killed.
    script = 'fsfreeze -f "$0" && echo && cat; fsfreeze -u "$0"'
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    with subprocess.Popen(["sh", "-c", script, volume], **pipes) as freezer:
        assert freezer.stdout.readline()
        wait_until(waits_for_the_disk, "the agent to write to its disk", 20)
        a.process.signal(signal.SIGTERM)
        deadline = time.monotonic() + 10
        wait_until(lambda: b.status(vm.name).waiting_for or time.monotonic() > deadline, "a cut")
        is_cut_off = bool(b.status(vm.name).waiting_for)
        time.sleep(2)  # To show that the lock is not given up.
        keeps_the_lock = is_locked(lock)
    a.process.wait()
    with the_known_issue():
        assert not (is_cut_off and keeps_the_lock)
