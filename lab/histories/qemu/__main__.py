"""Moves a Linux guest back and forth under QEMU, with faults, and judges what its clients saw.

The guest's Redis syncs each write to a qcow2 disk before it confirms it. Three clients record all
that they send and have confirmed. Agents are killed, stopped and lose their disks, links are cut,
QEMUs are killed where the VM can live without them, also behind a stopped agent, and monitors
meddle. The seed draws the machine too, and whether the agents have their default settings.

It exits with 1 on a breach, and with 2 if it could not do its work. It checks that:
  P67  no confirmed write is lost or changed, and no connection breaks, unless the VM was reset;
       after a reset, and after a power cut at the end, the disk has every confirmed write,
       and qemu-img finds the image sound;
  P71  all memory of both QEMUs is the same, byte for byte, in the moves that it compares;
  P68  a VM whose disk is locked at the destination arrives stopped, and runs after `cont`;
  P70  QEMU's migration settings are as they were after every ending;
  P69  no two QEMUs run the VM at the same time, by their own STOP and RESUME events,
       though `cont` and `system_reset` are given to the one that does not own it;
  and that every move ends, as its faults allow, with the guest's own checks of its memory passed.
"""

import argparse
import contextlib
import fcntl
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time

from qemu import Guest, Site, image, versions
from rig import ApiError, Rig, RigError, procfs, run_tool, wait_until
from rig.units import MiB

from . import selftest
from .clients import PATIENCE_S, Breach, Writer, judge

PHASES = [None, "prepare", "precopy", "handover", "postcopy", "ended"]
MODULES = "scsi_common scsi_mod sd_mod virtio_scsi virtio-rng".split()
INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev; mount -t proc none /proc; mount -t sysfs none /sys
for module in /modules/* /more/*; do insmod "$module"; done
ip link set lo up; ip address add "$address/24" dev eth0; ip link set eth0 up
for cpu in /sys/devices/system/cpu/cpu[1-9]*; do echo 1 >"$cpu/online"; done
until [ -e "/dev/$data" ]; do sleep 0.1; done
mount -t ext4 "/dev/$data" /mnt || exit
echo 120 >/proc/sys/kernel/watchdog_thresh 2>/dev/null || echo 60 >/proc/sys/kernel/watchdog_thresh
[ ! -e "/sys/block/$data/device/timeout" ] || echo 600 >"/sys/block/$data/device/timeout"
while sleep 0.2; do dd if=/dev/hwrng of=/dev/null bs=4k count=4 status=none; done &
taskset 1 redis-server --protected-mode no --save '' --loglevel warning --dir /mnt \\
  --appendonly yes --appendfsync always --auto-aof-rewrite-min-size 2mb &
exec pageferry-load "$threads" "$load_mib" "$disk_mib"
"""


class Qemu:
    """One process, with a monitor whose events are all read."""

    def __init__(self, run, host, incoming):
        self.host, self.events, self.answers, self.gone_at = host, [], [], None
        path = run.rig.directory / f"qmp{len(run.qemus)}"
        self.latch = path.with_suffix(".img")  # A disk of its own, which the check can lock.
        self.latch.write_bytes(bytes(4096))
        options = ["-qmp", f"unix:{path},server=on,wait=off", *["-S"] * (not incoming)]
        options += ["-drive", f"file={self.latch},format=raw,if=none,id=latch"]
        options += ["-device", "virtio-blk-pci,drive=latch,addr=0x18"]
        self.process = run.guest.start(host, *options, incoming=incoming)
        run.qemus.append(self)
        self.pid = wait_until(host.vms, "QEMU to attach")[run.guest.name].pid
        links = sorted(procfs.descriptors(self.pid, "qemu_back_mem"), key=os.readlink)
        self.memory = [open(link, "rb", 0) for link in {os.readlink(x): x for x in links}.values()]
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(str(path))
        threading.Thread(target=self.listen, daemon=True).start()
        self.ask("qmp_capabilities")

    def listen(self):
        with contextlib.suppress(OSError):
            for message in map(json.loads, self.socket.makefile()):
                if "event" in message:
                    stamp = message["timestamp"]
                    self.events.append((stamp["seconds"] + stamp["microseconds"] / 1e6, message))
                elif "QMP" not in message:
                    self.answers.append(message)
        self.gone_at = time.time()

    def ask(self, command, **arguments):
        arguments = {name.replace("_", "-"): value for name, value in arguments.items()}
        with contextlib.suppress(OSError):
            self.socket.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        wait_until(lambda: self.answers or self.gone_at, f"QEMU's {command}", PATIENCE_S, 0.001)
        answer = self.answers.pop() if self.answers else {"error": "QEMU has exited"}
        return answer.get("return", answer)

    def status(self):
        return self.ask("query-status").get("status")

    def settings(self):
        blockers = self.ask("query-migrate").get("blocked-reasons")
        return (
            self.ask("query-migrate-capabilities"),
            self.ask("query-migrate-parameters"),
            blockers,
        )

    def kill(self):
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.pid, signal.SIGKILL)
        self.wait()

    def wait(self):
        def has_exited():
            self.process.signal(signal.SIGCONT)  # nsenter stops itself when its child is stopped.
            return not self.process.alive

        wait_until(has_exited, "a QEMU to exit", PATIENCE_S)
        return self.process.wait()

    def close(self):
        for file in self.memory:
            file.close()

    def runs(self):
        """The stretches of time in which it ran the VM."""
        stretches, since = [], None
        for at, message in self.events:
            if message["event"] == "RESUME":
                since = since or at
            elif message["event"] == "STOP" and since:
                stretches.append((since, at))
                since = None
        return stretches + [(since, self.gone_at or time.time())] * bool(since)


def differences(one, other):
    found = []
    for region, files in enumerate(zip(one.memory, other.memory)):
        for start in range(0, os.fstat(files[0].fileno()).st_size, 2 * MiB):
            left, right = (os.pread(file.fileno(), 2 * MiB, start) for file in files)
            if left != right:
                blocks = (slice(at, at + 4096) for at in range(0, 2 * MiB, 4096))
                found += [(region, hex(start + b.start)) for b in blocks if left[b] != right[b]]
    return found


class Run:
    def __init__(self, rig, dice, version):
        self.rig, self.dice, self.qemus, self.history = rig, dice, [], []
        self.before_comparing = lambda qemu: None  # For the self-test.
        self.counts = dict.fromkeys(["moves", "completed", "compared", "resets"], 0)
        version = version or dice.choice(versions.VERSIONS)
        self.site = Site(rig, qemu=versions.program(version, rig.programs))
        self.define_guest(version)
        if dice.random() < 0.33:
            print("The agents have their default settings.")
        else:
            rig.config |= {"link.rate": "2Gbit", "threads.realtime": False, "link.silence": "5s"}
            rig.config |= {"migration.peer_timeout": "120s", "migration.pause_timeout": "120s"}
        self.hosts = [self.site.host(name) for name in ("alpha", "beta")]
        self.links = {host: self.site.link(host, gbit=2) for host in self.hosts}
        self.writers = [Writer(self.site, name, self.history) for name in "abc"]
        for writer in self.writers:
            writer.start()
        self.boot(self.hosts[0])

    def define_guest(self, version):
        dice, folder = self.dice, self.rig.directory
        small, huge = ("128MiB", "4KiB"), ("128MiB", "2MiB")
        memory = dice.choice([[small, small], [huge, huge], [small, huge], [("256MiB", "2MiB")]])
        if not self.rig.reserve(2 * MiB, 256 * MiB):  # Room for a third QEMU, as one exits.
            memory = [small, small]
        self.guest = Guest(self.site, memory, threads=1, load_mib=48, disk_mib=8)
        machine, controller = dice.choice(["pc", "q35"]), dice.choice(["blk", "scsi"])
        iothread = ",iothread=io" * dice.randrange(2)
        packed = ",packed=on" * (dice.random() < 0.3)
        mode = dice.choice(["none,aio=native", "none,aio=io_uring", "none", "writeback"])
        print(f"QEMU {version}, {machine}, {memory}, virtio-{controller}{iothread}{packed}, {mode}")

        raw, self.disk = folder / "data.raw", folder / "data.qcow2"
        subprocess.run(["mke2fs", "-q", "-t", "ext4", raw, "256M"], check=True, capture_output=True)
        subprocess.run(["qemu-img", "convert", "-O", "qcow2", raw, self.disk], check=True)
        more = ["-M", machine, "-object", "iothread,id=io", "-device", "VGA,vgamem_mb=4,addr=0x12"]
        more += ["-device", "virtio-rng-pci,addr=0x11"]
        more += ["-drive", f"file={self.disk},format=qcow2,if=none,id=data,cache={mode}"]
        if controller == "blk":
            more += ["-device", f"virtio-blk-pci,drive=data,addr=0x10{iothread}{packed}"]
        else:
            more += ["-device", f"virtio-scsi-pci,addr=0x10{iothread}{packed}"]
            more += ["-device", "scsi-hd,drive=data"]

        root, debian = folder / "more-root", self.rig.programs.parent / "debian-guest"
        image.add_modules(debian, MODULES, root / "more")
        (root / "init").write_text(INIT)
        (root / "init").chmod(0o755)
        names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*"))).encode()
        cpio = [image.busybox(debian), "cpio", "-o", "-H", "newc"]
        with open(self.site.initramfs, "ab") as file:
            file.write(image.output(*cpio, input=names, cwd=root, stderr=subprocess.DEVNULL))

        command = [word for word in self.guest.command if word != "-no-reboot"]
        command[command.index("-append") + 1] += f" data={'vdb' if controller == 'blk' else 'sda'}"
        self.guest.install(command + more)

    def boot(self, host):
        self.owner = Qemu(self, host, incoming=False)
        self.found = self.owner.settings()
        self.owner.ask("cont")
        self.rejoin()

    def rejoin(self):
        for writer in self.writers:
            writer.begin()
        self.guest.await_boot(self.owner.process)

    def reset(self):
        for writer in self.writers:
            writer.drop()
        self.owner.ask("system_reset")
        self.counts["resets"] += 1

    def await_phase(self, phase):
        def reached():
            with contextlib.suppress(ApiError):
                now = self.witness.status(self.id).phase
                return PHASES.index(now) >= PHASES.index(phase) and now

        return wait_until(reached, phase, PATIENCE_S, every=0.001)

    def strike(self, fault, arriving):
        """Returns the outcomes that it allows, if they are others than "completed"."""
        dice, source, destination = self.dice, self.owner.host, arriving.host
        hosts = dice.choice([[source], [destination], [source, destination]])
        seconds = dice.choice([0.05, 0.3, 1.5])
        if fault == "kill":
            for host in hosts:
                host.kill()
            time.sleep(seconds)
            for host in hosts:
                host.start()
        elif fault == "empty-disk" and not self.wiped:
            self.wiped = dice.choice([source, destination])
            self.witness = destination if self.wiped is source else source
            self.wiped.kill()
            shutil.rmtree(self.wiped.config["state_dir"])
            time.sleep(seconds)
            self.wiped.start()
        elif fault == "freeze":
            for host in hosts:
                host.pause()
            time.sleep(seconds)
            for host in hosts:
                host.resume()
        elif fault == "freeze-qemu":
            qemu = dice.choice([self.owner, arriving])
            for number in (signal.SIGSTOP, signal.SIGCONT):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(qemu.pid, number)
                time.sleep(seconds * (number == signal.SIGSTOP))
        elif fault in ("reset", "blackhole", "stall"):
            channel = dice.choice(["urgent", "bulk", "all"])
            self.links[destination].fault(fault, channel=channel, for_ms=int(seconds * 1000))
        elif fault == "cancel":
            with contextlib.suppress(ApiError):
                source.cancel(self.id)
                return ["cancelled"]
        elif fault.endswith("at the source") and self.await_phase("postcopy") == "postcopy":
            self.owner.ask(fault.split()[0])
        elif fault == "end-source-qemu" and self.await_phase("postcopy") == "postcopy":
            if is_unheard := dice.random() < 0.5:
                source.pause()
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.owner.pid, dice.choice([signal.SIGKILL, signal.SIGTERM]))
            time.sleep(seconds * is_unheard)
            source.resume()

    def meddle(self, arriving):
        """In precopy. Returns what it has done."""
        kinds = ["nothing"] * 3 + ["stop+cont", "screendump", "dirty-rate", "resize", "snapshot"]
        kinds += ["reset", "cont there", "system_reset there"]
        kind, ask = self.dice.choice(kinds), self.owner.ask
        if kind == "stop+cont":
            ask("stop")
            time.sleep(self.dice.uniform(0, 0.5))
            ask("cont")
        elif kind.endswith(" there"):
            arriving.ask(kind.split()[0])
        elif kind == "screendump":
            ask("screendump", filename=str(self.rig.directory / "screen"))
        elif kind == "dirty-rate":
            ask("calc-dirty-rate", calc_time=1)
        elif kind == "resize":
            size = (256 + 64 * self.counts["moves"]) * MiB
            if "error" in ask("block_resize", device="data", size=size):
                return "a resize that was refused"
        elif kind == "snapshot":
            ask("blockdev-snapshot-internal-sync", device="data", name=f"s{self.counts['moves']}")
        elif kind == "reset":
            self.reset()
            time.sleep(self.dice.uniform(0, 6))
        return kind

    def move(self):
        dice, leaving = self.dice, self.owner
        source = leaving.host
        (destination,) = (host for host in self.hosts if host is not source)
        arriving, compares = Qemu(self, destination, incoming=True), dice.random() < 0.5
        latch = open(arriving.latch, "rb")
        if compares:  # As if another QEMU were writing that disk.
            fcntl.fcntl(
                latch, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 101, 1, 0)
            )
        passes = dice.choice([0, 1, None, 10**9, 10**9, 10**9])
        self.id = source.migrate(self.guest.name, self.links[destination], passes).id
        self.witness, self.wiped = source, None  # The host that is asked has kept its disk.
        self.counts["moves"] += 1
        story = [f"{passes} passes" if passes != 10**9 else "ordered"]
        if passes == 10**9:
            self.await_phase("precopy")
            time.sleep(dice.uniform(0, 3))
            story.append(self.meddle(arriving))
            time.sleep(dice.uniform(0, 2))
            source.switch_over(self.id)

        outcomes = None
        faults = ["kill"] * 3 + ["freeze", "freeze-qemu", "reset", "blackhole", "stall", "cancel"]
        faults += ["empty-disk", "empty-disk", "cont at the source", "system_reset at the source"]
        for phase in sorted(dice.choices(PHASES[2:5], k=dice.randrange(3)), key=PHASES.index):
            self.await_phase(phase)
            time.sleep(dice.uniform(0, 0.02 if phase == "handover" else 0.2))
            fault = dice.choice(faults)
            story.append(f"{fault} in {self.await_phase(phase)}")
            if outcomes := self.strike(fault, arriving):
                break
        if not outcomes and dice.random() < 0.15:
            story.append("end-source-qemu")
            self.strike("end-source-qemu", arriving)

        try:
            self.await_phase("ended")
        except RigError:
            raise Breach(f"a move does not end: {story}: {self.witness.status(self.id)}") from None
        migration = self.witness.status(self.id)
        story += [migration.outcome, f"by {migration.tracking}"]
        # The destination has opened the disk with its old size, so it must not take the VM.
        if migration.outcome not in (outcomes or ["failed" if "resize" in story else "completed"]):
            raise Breach(f"a move has ended wrongly: {story}: {migration.reason}")
        if migration.outcome == "failed" and "load failed" not in migration.reason:
            raise Breach(f"a move has failed for another reason: {story}: {migration.reason}")
        if migration.outcome == "completed":
            self.counts["completed"] += 1
            destination.wait(self.id)
            self.owner, loser = arriving, leaving
            if compares:
                if (status := arriving.status()) != "paused":
                    raise Breach(f"P68: with its disk locked, the VM is {status}: {story}")
                self.before_comparing(arriving)
                if blocks := differences(leaving, arriving):
                    raise Breach(f"P71: {len(blocks)} blocks differ: {blocks[:9]}: {story}")
                self.counts["compared"] += 1
                story.append("same memory")
                latch.close()
                arriving.ask("cont")
        else:
            loser = arriving
        latch.close()
        if code := loser.wait():
            story.append(f"the other QEMU exited with {code}")
        loser.close()
        wait_until(lambda: not loser.host.vms(), "the other host to forget the VM")
        print(f"{self.counts['moves']:3}  " + ", ".join(story), flush=True)
        self.inspect("reset" in story)

    def inspect(self, was_reset):
        if (status := self.owner.status()) != "running":
            raise Breach(f"P67: after the move the VM is {status}")
        if was_reset:
            self.rejoin()
        goals = {writer: writer.confirmed + 5 for writer in self.writers}
        try:
            wait_until(
                lambda: all(w.confirmed >= n or w.idle.is_set() for w, n in goals.items()),
                "the clients to go on",
                PATIENCE_S + 10,
            )
            judge(self.history)
            self.guest.audit()
            wait_until(lambda: self.owner.settings() == self.found, "P70: QEMU's own settings", 30)
        except (RigError, OSError, ValueError) as error:
            raise Breach(str(error)) from None
        runs = sorted((stretch, n) for n, qemu in enumerate(self.qemus) for stretch in qemu.runs())
        for ((_, end), one), ((start, _), other) in zip(runs, runs[1:]):
            if start < end:
                raise Breach(f"P69: QEMUs {one} and {other} both ran for {end - start:.3f} s")

    def cut_the_power(self):
        for writer in self.writers:
            writer.wanted.clear()
        self.owner.kill()
        self.owner.close()
        for writer in self.writers:
            writer.drop()
        checked = subprocess.run(["qemu-img", "check", self.disk], capture_output=True, text=True)
        if checked.returncode not in (0, 3):  # 3 is for leaked clusters, which a power cut leaves.
            raise Breach(f"P67: the image is damaged: {checked.stdout}{checked.stderr}")
        wait_until(lambda: not self.owner.host.vms() and self.owner.gone_at, "QEMU to be gone")
        self.boot(self.owner.host)
        self.inspect(was_reset=False)


def main():
    parser = argparse.ArgumentParser(
        "./dev histories qemu",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--minutes", type=float, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--qemu", choices=versions.VERSIONS, help="[drawn from the seed]")
    parser.add_argument("--keep", metavar="DIR", help="all logs and the history go there")
    parser.add_argument("--self-test", action="store_true", help="show that the checks can fail")
    options = parser.parse_args()
    print(f"seed {options.seed}", flush=True)
    with Rig(keep_logs=options.keep) as rig:
        run = None
        try:
            run = Run(rig, random.Random(options.seed), options.qemu)
            if options.self_test:
                return selftest.run(run)
            deadline = time.monotonic() + 60 * options.minutes
            while time.monotonic() < deadline:
                run.move()
            run.cut_the_power()
        except Breach as breach:
            print(f"BREACH: {breach}")
            return 1
        except (RigError, ApiError) as error:
            print(f"The check could not go on: {error}")
            return 2
        finally:
            for qemu in run.qemus if run else []:
                qemu.process.signal(signal.SIGCONT)
            lines = (json.dumps(entry) + "\n" for entry in (list(run.history) if run else []))
            (rig.directory / "history.log").write_text("".join(lines))
        print(f"OK: {run.counts}, {sum(w.confirmed for w in run.writers)} confirmed writes")


if __name__ == "__main__":
    run_tool(main)
