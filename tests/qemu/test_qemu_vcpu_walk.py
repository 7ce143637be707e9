"""A guest whose vCPUs depend on each other's interrupts moves, among all else that stops them."""

import contextlib
import itertools
import random
import struct
import subprocess
import threading
from pathlib import Path

import pytest
import support.qemu
from qemu.monitor import Monitor
from rig import RigError, wait_until
from support.counting import COUNTER, Counting
from support.images import move
from support.qemu.settings import held_before_the_handover

pytestmark = pytest.mark.heavy

RING, BROKEN, SLOTS = 10, 0x1100, 0x2000  # As in token_ring.s.
SPARE_SOCKET = 24
# Options, the vCPUs that are not plugged, and the port by which the guest's ACPI ejects one.
MACHINES = {
    "pc": ("-accel kvm", 6, 0xAF00),
    "q35-split": ("-accel kvm,kernel-irqchip=split -machine q35", 20, 0xCD8),
}
QUESTIONS = "info registers -a", "info lapic 3", "info cpus", "x/1x 0x1000"


def assemble(folder):
    code = folder / "token_ring"
    source = Path(support.qemu.__file__).with_name("token_ring.s")
    subprocess.run(["as", source, "-o", code], check=True)
    subprocess.run(["objcopy", "-O", "binary", "-j", ".text", code], check=True)
    return code.read_bytes()


def vcpu(socket):
    place = {"socket-id": socket, "core-id": 0, "thread-id": 0}
    return dict(driver="host-x86_64-cpu", id=f"cpu{socket}", **place)


@contextlib.contextmanager
def pestered(*vms):
    """Meanwhile, another user of each monitor has the vCPUs do work."""
    done = threading.Event()

    def pester(vm):
        with contextlib.suppress(RigError, OSError):  # Its QEMU may exit.
            for line in itertools.takewhile(
                lambda _: not done.wait(0.001), itertools.cycle(QUESTIONS)
            ):
                vm.second_monitor.execute("human-monitor-command", {"command-line": line})

    threads = [threading.Thread(target=pester, args=[vm], daemon=True) for vm in vms]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        done.set()
    for thread in threads:
        thread.join()


class Walk:
    def __init__(self, rig, a, b, qemu, disk, machine, dice):
        self._rig, self._here, self._there, self._dice = rig, a, b, dice
        options, self._cold, self._port = MACHINES[machine]
        self._command = [qemu, *options.split(), "-cpu", "host", *disk]
        self._command += ["-smp", f"{self._cold},maxcpus=32,sockets=32"]
        self._code, self._numbers = assemble(rig.directory), itertools.count()
        self._plugged = list(range(self._cold, RING))
        self.vm = self._start(a)

    def _start(self, host, incoming=False):
        second = host.directory / f"second{next(self._numbers)}"
        command = [*self._command, "-qmp", f"unix:{second},server=on,wait=off"]
        for socket in self._dice.sample(self._plugged, len(self._plugged)):
            command += ["-device", ",".join(f"{k}={v}" for k, v in vcpu(socket).items())]
        vm = Counting(self._rig, host, *command, first=self._code, incoming=incoming)
        vm.second_monitor = Monitor(second)
        return vm

    def _slots(self):
        return list(struct.iter_unpack("IIII", self.vm.read(SLOTS, 16 * RING)))

    def _some(self, *vms):
        return [vm for vm in vms if self._dice.random() < 0.6]

    def runs(self):
        return self.vm.status() == "running"

    def check(self):
        """Each vCPU of the ring passes the token on, and gets its timer's interrupt."""
        wait_until(lambda: self.vm.read(COUNTER, 1)[0] == RING, "the vCPUs to start")
        before = self._slots()

        def have_all_gone_on():
            assert self.vm.read(BROKEN, 1) == b"\0"
            pairs = zip(before, self._slots())
            return all(new[0] != old[0] and new[2] != old[2] for old, new in pairs)

        wait_until(have_all_gone_on, "every vCPU's token and timer")
        assert self.vm.read(COUNTER, 1)[0] == RING

    def move(self):
        ran, arriving = self.runs(), self._start(self._there, incoming=True)
        with pestered(*self._some(self.vm, arriving)):
            assert move(self._here, self._there) == self._there.wait("db1").outcome == "completed"
        self._here, self._there, self.vm = self._there, self._here, arriving
        assert self.runs() == ran

    def _stay(self, strike):
        ran, arriving = self.runs(), self._start(self._there, incoming=True)
        with pestered(*self._some(self.vm)), held_before_the_handover(self._here, self._there):
            strike(arriving)
        wait_until(lambda: not self.vm.settings()["blockers"], "the ending")
        assert self.runs() == ran

    def cancel(self):
        self._stay(lambda _: self._here.cancel("db1"))

    def lose_the_destination(self):
        self._stay(lambda arriving: arriving.process.kill())

    def stop_or_cont(self):
        ran = self.runs()
        self.vm.monitor.execute("stop" if ran else "cont")
        if ran:  # There is one token.
            tokens = [slot[0] for slot in self._slots()]
            assert tokens == sorted(tokens, reverse=True) and tokens[0] - tokens[-1] <= 1

    def snapshot(self):
        assert self.vm.human("savevm s") == self.vm.human("loadvm s") == ""

    def reset(self):
        """The guest then moves with no vCPU started."""
        self.vm.monitor.execute("stop")
        self.vm.monitor.execute("system_reset")
        wait_until(lambda: self.vm.status() == "prelaunch", "the reset")
        self.move()
        self.vm.monitor.execute("cont")

    def plug_or_unplug(self):
        if SPARE_SOCKET in self._plugged:
            self._plugged.remove(SPARE_SOCKET)
            self.vm.qtest("outb", self._port, 0)
            self.vm.monitor.execute("device_del", dict(id=f"cpu{SPARE_SOCKET}"))
            self.vm.qtest("outl", self._port, SPARE_SOCKET)
            self.vm.qtest("outb", self._port + 4, 8)
        else:
            self._plugged.append(SPARE_SOCKET)
            self.vm.monitor.execute("device_add", vcpu(SPARE_SOCKET))
        assert len(self.vm.monitor.execute("query-cpus-fast")) == self._cold + len(self._plugged)


@pytest.mark.parametrize("machine", MACHINES)
def test_no_register_or_interrupt_is_lost(kvm, rig, a, b, qemu, disk, machine):
    dice = random.Random(machine)
    walk = Walk(rig, a, b, qemu, disk, machine, dice)
    steps = [walk.move, walk.stop_or_cont, walk.plug_or_unplug] * 2
    steps += [walk.cancel, walk.lose_the_destination, walk.snapshot, walk.reset]
    dice.shuffle(steps)
    walk.check()
    for step in [*steps, walk.move]:
        print(step.__name__)
        step()
        if walk.runs():
            walk.check()
    if not walk.runs():
        walk.stop_or_cont()
    walk.check()
    logs = "".join(log.read_text() for log in rig.directory.glob("qemu-on-*"))
    assert "one after another" not in logs
