"""A VMM lies on the socket for facts, or in its command line. That must harm no other VM."""

import contextlib
import json
import os
import subprocess
import sys
import time
import uuid
from pathlib import Path

import pytest
from rig import wait_until
from rig.process import Process
from support import ENDLESS, is_stopped
from support.fake_libvirt import FakeLibvirt
from support.fleets import start_fleet
from support.service.packaging import shut_down
from support.staging import SMALL

pytestmark = pytest.mark.heavy

LIAR, HONEST = 4242, 4343
POSTCOPY, MOVED, FAILED = 1, 3, 6
ODD_NAME = "my domain"  # Such a domain goes by its UUID.
ITS_UUID = str(uuid.UUID(int=777))

# Attaches the VMs that it is given, and then passes each line of its input on as facts. For an
# empty line, it says how many of its calls the agent has hung up on unread.
VMM = """
import contextlib, fcntl, os, socket, sys, types
from fake_vmm import FakeVmm
user, pid_file, vms = int(sys.argv[1]), sys.argv[2], sys.argv[5:]
vmms = [FakeVmm(bytes(4096), vm) for vm in vms]
if pid_file:
    fcntl.lockf(held := open(pid_file, "w"), fcntl.LOCK_EX)
    print(os.getpid(), file=held, flush=True)
os.setgroups([]), os.setgid(user), os.setuid(user)
assert all(vmm.attach(types.SimpleNamespace(vmm_socket="vmm.sock")) for vmm in vmms)
print(flush=True)
def is_unread(call):
    try:
        return bool(call.recv(1))
    except ConnectionResetError:
        return True
kept = []
for line in sys.stdin:
    if not line.strip():
        print(sum(map(is_unread, kept)), flush=True)
        continue
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as call:
        call.connect("vmm.sock.facts")
        with contextlib.suppress(ConnectionError):  # A stranger is hung up on unread.
            call.send(line.encode())
        if line.startswith("["):
            kept.append(call.dup())
    print(flush=True)
"""


class Teller:
    def __init__(self, host, process):
        self._host, self._process = host, process

    def send(self, packet):
        print(packet, file=self._process.stdin, flush=True)
        assert self._process.stdout.readline()

    def unread_floods(self):
        """Of the packets that began with a bracket. It waits for the agent to hang up on them."""
        print(file=self._process.stdin, flush=True)
        return int(self._process.stdout.readline())

    def tell(self, vm, ids, stage=FAILED, text="somewhere"):
        """Tells of moves by QEMU's own migration, and returns once the agent has read that."""
        now = int(time.time() * 1000)
        move = dict(is_qemus=True, stage=stage, started_unix_ms=now, ended_unix_ms=now)
        move |= dict(destination=text, obstacle=text, error=text if stage == FAILED else "")
        self.send(json.dumps(dict(vm=vm, attempts=[dict(move, id=id) for id in ids])))
        self._host.vms()

    def fill(self, vms, text):
        """Tells of 32 moves of each, which is as many as an agent keeps."""
        for n, vm in enumerate(vms, 1):
            for first in range(32 * n, 32 * n + 32, 8):
                self.tell(vm, range(first, first + 8), text=text)


@contextlib.contextmanager
def vmm(host, user, domain=None, vms=(), says_uuid=ITS_UUID):
    """It poses as the QEMU of `domain`, or is the VMM of `vms`, or stands for no VM at all."""
    pid_file = ""
    if domain:
        pid_file = host.config["libvirt.run_dir"] / f"{domain}.pid"
        pid_file.with_suffix(".xml").touch()
    command = [sys.executable, "-c", VMM, str(user), pid_file, "-uuid", says_uuid, *vms]
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with subprocess.Popen(command, cwd=host.directory, **pipes) as process:
        try:
            assert process.stdout.readline()
            yield Teller(host, process)
        finally:
            process.kill()


@pytest.fixture
def libvirt(rig):
    with FakeLibvirt(rig.directory) as libvirt:
        libvirt.define(ODD_NAME, ITS_UUID)
        yield libvirt


@pytest.fixture
def run_dir(libvirt):
    return libvirt.run_dir


@pytest.fixture
def a(rig, run_dir):
    users = {"local.vmm_users": [LIAR, HONEST], "local.vm_owners": [f"tenant-*:{LIAR}"]}
    host = rig.host("a", {"libvirt.run_dir": run_dir, **users})
    host.directory.chmod(0o755)
    return host


def begin_precopy(rig, a, b, name):
    vm = rig.vm(SMALL, name=name)
    vm.boot(a), vm.expect(b)
    return a.wait(a.migrate(name, b, ENDLESS).id, lambda move: move.passes > 0).id


def outcome_after_a_shutdown(rig, host, move):
    """The script says something in each round that leaves a move open."""
    shutdown, log = shut_down(rig, host), rig.directory / "shutdown.log"
    wait_until(lambda: not shutdown.alive or log.read_text().count("\n") > 3, "a few rounds")
    shutdown.kill()
    return host.status(move).outcome


@pytest.mark.parametrize("domain", [None, "mine"])
def test_an_answer_does_not_wait_for_a_flood_of_facts_to_be_parsed(a, domain):
    """Only a QEMU's latest call is read. FactsListening.BoundsAllThatIsTold bounds that parse."""
    with vmm(a, LIAR, domain) as liar:
        a.pause()
        wait_until(lambda: is_stopped(a.process), "the agent to stop")
        for _ in range(400):
            liar.send("[" * 130_000)
        a.resume()
        a.vms()
        assert liar.unread_floods() == (399 if domain else 400)


def test_a_qemu_cannot_say_that_another_vm_has_moved(rig, a, b):
    victim = str(uuid.UUID(int=1))
    a.cancel(begin_precopy(rig, a, b, victim))
    assert a.wait(victim).outcome == "cancelled"
    with vmm(a, LIAR, ODD_NAME) as liar:
        liar.tell(victim, [1], MOVED)
        said = a.cli("status", "--watch", victim)
    assert said.returncode == 11 and "Moved" not in said.stdout, said.stdout


def test_a_qemu_cannot_push_out_the_records_of_another_domain(a):
    with vmm(a, HONEST, "db") as honest, vmm(a, LIAR, ODD_NAME) as liar:
        honest.tell("db", [1])
        assert a.status("db").outcome == "failed"
        liar.fill([str(uuid.UUID(int=n + 1)) for n in range(32)], "x")
        said = a.cli("status", "db")
    assert said.returncode == 0, said.stderr


def test_an_owner_of_many_names_cannot_push_them_out_either(a):
    names = [f"tenant-{n}" for n in range(32)]
    with vmm(a, HONEST, "db") as honest, vmm(a, LIAR, vms=names) as liar:
        honest.tell("db", [1])
        liar.fill(names, "x")
        assert a.status("db").outcome == "failed"


@pytest.mark.parametrize("is_libvirtd_away", [False, True])
def test_a_qemu_is_heard_under_its_own_uuid_alone(rig, a, libvirt, is_libvirtd_away):
    victim, absent = str(uuid.UUID(int=1)), str(uuid.UUID(int=2))
    libvirt.define("your domain", str(uuid.UUID(int=3)))
    if is_libvirtd_away:
        libvirt.socket.unlink()
    rig.vm(SMALL, name=victim).boot(a)
    with vmm(a, HONEST, ODD_NAME) as qemu, vmm(a, LIAR, "your domain", says_uuid=victim) as liar:
        qemu.tell(ITS_UUID, [1])
        liar.tell(victim, [2]), liar.tell(absent, [3]), liar.tell(ITS_UUID, [4])
        listed = a.cli("list").stdout
    assert [id for id in (1, 2, 3, 4) if f"{id:016x}" in listed] == [1], listed


def tell_long_texts(host):
    for name in (f"tenant-{n}" for n in range(24)):
        with vmm(host, LIAR, name) as liar:
            liar.fill([name], "x" * 2048)


def test_long_texts_do_not_break_the_list(a):
    tell_long_texts(a)
    listed = a.cli("list")
    assert listed.returncode == 0, listed.stderr


def test_long_texts_do_not_keep_a_shutdown_from_cancelling(rig, a, b):
    tell_long_texts(a)
    outcome = outcome_after_a_shutdown(rig, a, begin_precopy(rig, a, b, "other"))
    assert outcome == "cancelled"


def test_long_texts_do_not_make_a_restart_forget_other_domains(a):
    with vmm(a, HONEST, "db") as honest:
        honest.tell("db", [1])
        tell_long_texts(a)
        assert a.status("db").outcome == "failed"
        assert a.stop() == 0
        a.start()
        said = a.cli("status", "db")
    assert said.returncode == 0, said.stderr


def test_a_borrowed_id_does_not_keep_a_shutdown_from_cancelling(rig, a, b):
    move = begin_precopy(rig, a, b, "other")
    with vmm(a, LIAR, "mine") as liar:
        liar.tell("mine", [int(move, 16)], POSTCOPY)
        assert a.status(move).vm == "other" and a.cli("list").stdout.count(move) == 1
        outcome = outcome_after_a_shutdown(rig, a, move)
    assert outcome == "cancelled"


def test_an_attempt_keeps_the_id_that_its_qemu_told_and_no_other_can_borrow_it(a):
    """An agent of 17adea34 knows it by that id too."""
    with vmm(a, HONEST, "db") as honest, vmm(a, LIAR, "mine") as liar:
        honest.tell("db", [7])
        liar.tell("mine", [7, 8])
        assert [a.status(f"{id:016x}").vm for id in (7, 8)] == ["db", "mine"]
        assert a.cli("list").stdout.count(f"{7:016x}") == 1


@pytest.mark.usefixtures("grpc_over_tls")
@pytest.mark.parametrize("word", ["u" * 256, "db"], ids=["long", "anothers"])
def test_a_word_that_is_no_uuid_hides_nothing_from_the_planner(rig, run_dir, word):
    plane, a, _ = start_fleet(rig, dict(a=["db"], b=[]), a={"libvirt.run_dir": run_dir})
    a.host.kill()
    wait_until(lambda: plane.hosts()["a"]["silent"], "the planner to miss it", every=0.2)
    script = "setpriv --pdeathsig KILL sleep 900; exit"
    qemu = rig.adopt(Process(["sh", "-c", script, "-m", "16", "-uuid", word], os.devnull))
    wait_until(lambda: b"\0-m\0" in Path(f"/proc/{qemu.pid}/cmdline").read_bytes(), "a QEMU")
    (run_dir / f"{ODD_NAME}.pid").write_text(str(qemu.pid))
    (run_dir / f"{ODD_NAME}.xml").touch()
    a.host.start()
    wait_until(lambda: len(a.host.vms()) == 2, "the agent to see both VMs")
    wait_until(lambda: plane.hosts()["a"]["vms"] == 2, "the planner to see both", every=0.2)


@pytest.mark.usefixtures("grpc_over_tls")
def test_a_long_destination_does_not_silence_a_host(rig, run_dir):
    settings = {"libvirt.run_dir": run_dir, "local.vmm_users": [LIAR]}
    plane, a = start_fleet(rig, dict(a=[]), a=settings)
    a.host.directory.chmod(0o755)
    with vmm(a.host, LIAR, "mine") as liar:
        liar.tell("mine", [1], POSTCOPY, "x" * 256)
        assert a.host.status("mine").phase == "postcopy"
        rig.vm(SMALL, name="db").boot(a.host)
        wait_until(lambda: plane.hosts()["a"].get("vms") == 2, "the next report", every=0.2)
