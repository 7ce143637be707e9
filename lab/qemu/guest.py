"""A Linux guest with Redis and a load that checks itself, and the QEMUs that run it."""

import array
import contextlib
import json
import os
import shlex
import signal
import subprocess

from rig import RigError, wait_until
from rig.process import PATIENCE_S, Process
from rig.units import MiB, SMALL_PAGE, format_size, parse_size

from .site import GUEST_ADDRESS, child_of, write_script
from .versions import QEMU

AUDIT_PORT, REBOOT_PORT = 7000, 7001
DISK_BYTES = 32 * MiB
# A kernel that gives its TSC up just as a vCPU comes online waits for that one for ever.
KERNEL_LINE = "console=ttyS0 quiet panic=-1 no_timer_check maxcpus=1 noreplace-smp tsc=reliable"
# Debian 13's kernel would use a DIMM as soon as it is plugged in, and then not give it back.
KERNEL_LINE += " memhp_default_state=offline"


def best_accelerator(site):
    """Returns "kvm" if the guest's kernel boots under it, which it may not in a nested VM."""
    command = [QEMU, "-accel", "kvm", "-nodefaults", "-nographic", "-serial", "stdio", "-no-reboot"]
    command += ["-kernel", site.kernel, "-append", "console=ttyS0 quiet panic=-1"]
    with contextlib.suppress(subprocess.TimeoutExpired):
        boot = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=4)
        if b"Unable to mount root" in boot.stdout:
            return "kvm"
    return "tcg"


class Machine:
    """A QEMU command line, and the ways to start it. A site has one machine.

    A subclass sets `command`, calls install(), and has await_boot(process).
    """

    name = "db1"

    def __init__(self, site):
        self._site, self._rig = site, site.rig
        self.log = self._rig.directory / "qemu.log"

    def install(self, command=None, with_monitor=False):
        """Writes the script that starts the VM on any host, by hand or from the launcher.

        `with_monitor`, each QEMU listens at monitor_socket().
        """
        run = [self._rig.programs / "pageferry", "run", "--name", self.name]
        run = shlex.join(map(str, [*self._site.inside, *run]))
        qemu, log = shlex.join(command or self.command), shlex.quote(str(self.log))
        # A QEMU removes its socket as it exits, which may be after the next one has started.
        own = "$PAGEFERRY_VMM_SOCKET.$$"
        link = f'ln -sf "{own}" "$PAGEFERRY_VMM_SOCKET.qmp"\n' * with_monitor
        qemu += f' -qmp "unix:{own},server=on,wait=off"' * with_monitor
        write_script(
            self._site.scripts / self.name, f'{link}exec {run} $INCOMING -- {qemu} "$@" 2>>{log}'
        )

    def monitor_socket(self, host):
        return f"{host.vmm_socket}.qmp"

    def start(self, host, *options, incoming=False):
        """Runs the script on `host`, with more `options` for QEMU, and returns the process."""
        variables = {"PAGEFERRY_VMM_SOCKET": host.vmm_socket, "INCOMING": "--incoming" * incoming}
        command = [self._site.scripts / self.name, *options]
        return self._rig.adopt(Process(command, self.log, env={**os.environ, **variables}))

    def start_alone(self, *options):
        """Runs the same QEMU without pageferry."""
        return self._rig.adopt(Process([*self._site.inside, *self.command, *options], self.log))

    def end(self, process):
        """Kills a QEMU that start_alone() has returned, and waits until it has gone."""
        os.kill(child_of(process), signal.SIGKILL)
        process.wait()

    def boot(self, host, *options):
        process = self.start(host, *options)
        self.await_boot(process)
        return process


class Guest(Machine):
    """`memory` lists each backend's size and page size, as in [("1GiB", "2MiB")].

    `threads` rewrite `load_mib` of it, each on a vCPU of its own. If `disk_mib` is not 0, the guest
    also reads a shared disk with cache=none into that much more.
    """

    def __init__(self, site, memory, threads=1, load_mib=64, disk_mib=0, accelerator="tcg"):
        super().__init__(site)
        self.memory = [(parse_size(size), parse_size(page)) for size, page in memory]
        kernel_line = (
            f"{KERNEL_LINE} address={GUEST_ADDRESS} "
            f"threads={threads} load_mib={load_mib} disk_mib={disk_mib}"
        )
        self.disk_options = self._make_disk() if disk_mib else []
        self.command = [
            *(
                site.qemu,
                "-accel",
                accelerator,
                "-smp",
                str(threads + 1),
                "-no-reboot",
                "-nodefaults",
            ),
            *("-cpu", "Nehalem", "-display", "none", "-serial", "file:/dev/stderr"),
            *("-kernel", str(site.kernel), "-initrd", str(site.initramfs)),
            *("-append", kernel_line),
            *("-netdev", f"tap,id=net,script={site.tap_script},downscript=no"),
            *("-device", "virtio-net-pci,netdev=net,romfile="),
            *self._memory_options(),
            *self.disk_options,
        ]
        self.install()

    def _memory_options(self):
        options = ["-m", f"{sum(size for size, _ in self.memory) // MiB}M"]
        for node, (size, page_bytes) in enumerate(self.memory):
            if page_bytes > SMALL_PAGE and not self._rig.reserve(page_bytes, 2 * size):
                raise NoHugePages(f"this machine has too few {format_size(page_bytes)} pages")
            folder = self._site.memory_folder(page_bytes)
            backend = f"memory-backend-file,id=ram{node},size={size},mem-path={folder},share=on"
            options += ["-object", backend, "-numa", f"node,memdev=ram{node}"]
        return options

    def _make_disk(self):
        disk = self._rig.directory / "disk.img"
        disk.write_bytes(array.array("Q", range(DISK_BYTES // 8)))
        return ["-drive", f"file={disk},if=virtio,format=raw,cache=none,aio=native"]

    def await_boot(self, process):
        def answers():
            if not process.alive:
                raise process.failure(f"exited with {process.wait()} as it booted")
            with contextlib.suppress(OSError), self._site.connect(AUDIT_PORT, timeout=0.2):
                return True

        wait_until(answers, "the guest to boot", timeout=2 * PATIENCE_S, every=0.1)

    def audit(self):
        """Has the guest check all of its load. Returns its `writes` and `disk_reads` so far."""
        with self._site.connect(AUDIT_PORT) as connection:
            counts = json.load(connection.makefile())
        if wrong := counts.pop("wrong"):
            raise RigError(f"the guest has read wrong data {wrong} times")
        return counts


class NoHugePages(RigError):
    """The guest's pages cannot be had on this machine."""
