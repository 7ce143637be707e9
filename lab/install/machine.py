"""A clean Debian root, booted under its own systemd in a container."""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import suites
from rig import RigError, procfs, wait_until
from rig.process import PATIENCE_S, Process

from .packages import mmdebstrap

HOSTS = ("host-a", "host-b")
PLANNERS = ("ctl-1", "ctl-2", "ctl-3")
ADDRESSES = {name: f"192.0.2.{n}" for n, name in enumerate(HOSTS + PLANNERS, 1)}
# What a host has before the guide begins, and what it would fetch later.
BASE = "systemd-sysv,iproute2,openssh-server"
LATER = "qemu-system-x86 memtest86+ gcc libc6-dev man-db pkg-config apparmor curl etcd-server"

# A container cannot make cgroups, so its libvirtd is told not to, once it is installed.
_NO_CGROUPS = """
mkdir /etc/systemd/system/libvirtd.service.d
cat >/etc/systemd/system/libvirtd.service.d/container.conf <<'END'
[Service]
ExecStartPre=sed -i 's/^#cgroup_controllers.*/cgroup_controllers = []/' /etc/libvirt/qemu.conf
END
"""


def bootstrap(root, packages, also=(), release=suites.OWN):
    """Makes a root. Its host will have no way out, so what apt needs is put in its cache."""
    hosts = "".join(f"{address} {name}\n" for name, address in ADDRESSES.items())
    hooks = [
        f'mkdir "$1/tmp/debs" && cp "{packages}"/*.deb "$1/tmp/debs"',
        f"chroot \"$1\" sh -c 'apt-get install -yd --no-install-recommends {LATER} /tmp/debs/*'",
        'cp "$1"/var/cache/apt/archives/qemu-system-x86_*.deb "$1/srv"',
        'mv "$1/tmp/debs" "$1/srv"',
        f'echo "127.0.0.1 localhost\n{hosts}" >"$1/etc/hosts"',
        'chroot "$1" ssh-keygen -q -N "" -f /root/.ssh/id_rsa',
        'cp "$1/root/.ssh/id_rsa.pub" "$1/root/.ssh/authorized_keys"',
        'echo "StrictHostKeyChecking accept-new" >"$1/root/.ssh/config"',
    ]
    options = ["--variant=minbase", f"--include={','.join([BASE, *also])}", "--skip=cleanup/apt"]
    mmdebstrap(release, root, options, hooks)


def _own_cgroups():
    """Where this process is in the hierarchies that systemd manages."""
    top = Path("/sys/fs/cgroup")
    mounts = {"name=systemd": top / "systemd", "": top / "unified"}
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":")
        if mount := mounts.get(controllers):
            yield (mount if mount.exists() else top) / path.lstrip("/")


@contextlib.contextmanager
def own_cgroups(name):
    """Yields a wrapper that runs a command in new cgroups, which a systemd can have to itself."""
    cgroups = [parent / name for parent in _own_cgroups()]
    enter = "".join(f'mkdir "{at}"; echo $$ >"{at}/cgroup.procs"; ' for at in cgroups)
    try:
        yield ["sh", "-ec", f'{enter}exec "$@"', "sh"]
    finally:
        for cgroup in cgroups:
            for folder, _, _ in os.walk(cgroup, topdown=False):
                os.rmdir(folder)


class Machine:
    def __init__(self, name, pid):
        self.name, self.pid = name, pid

    def attempt(self, script):
        """Runs a script as root, in root's home, and returns the CompletedProcess."""
        command = ["nsenter", "--target", str(self.pid), "--all", "env", "-i", "HOME=/root"]
        command += ["PATH=/usr/sbin:/usr/bin", "DEBIAN_FRONTEND=noninteractive"]
        command += ["bash", "-e", "-o", "pipefail", "-c", f"cd\n{script}"]
        streams = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return subprocess.run(command, errors="replace", timeout=5 * PATIENCE_S, **streams)

    def run(self, script):
        """The script must succeed. Returns what it printed."""
        done = self.attempt(script)
        if done.returncode != 0:
            journal = self.attempt("journalctl --no-pager -n 40").stdout
            raise RigError(f"on {self.name}, this failed:\n{script}\n{done.stdout}\n{journal}")
        return done.stdout.strip()

    def wait_for(self, script):
        wait_until(lambda: self.attempt(script).returncode == 0, f"`{script}`", every=0.1)


@contextlib.contextmanager
def boot(rig, name, template):
    """Yields a Machine with a copy of the root `template`, and no network."""
    root = rig.directory / name
    subprocess.run(["cp", "-a", template, root], check=True)
    (root / "etc/hostname").write_text(f"{name}\n")
    cgroups = [parent / f"pageferry-{name}-{os.getpid()}" for parent in _own_cgroups()]
    enter = "".join(f'mkdir "{at}"; echo $$ >"{at}/cgroup.procs"; ' for at in cgroups)
    nspawn = ["systemd-nspawn", "--boot", "--directory", root, "--machine", f"{name}-{os.getpid()}"]
    nspawn += "--private-network --register=no --keep-unit --link-journal=no --console=pipe".split()
    # A host's systemd has no filter on system calls, and nspawn's would refuse some.
    nspawn += ["--system-call-filter=@known"]
    log = rig.directory / f"{name}.log"
    process = Process(["sh", "-ec", f'{enter}exec "$@"', "sh", *nspawn], log)
    try:
        machine = Machine(name, wait_until(lambda: _init_of(process), f"{name} to start"))
        machine.wait_for("systemctl is-active ssh")
        # As the kernel makes them. Binding ours would let the packages change who may use those.
        for path in ("/dev/userfaultfd", "/dev/cpu_dma_latency"):
            device = os.stat(path).st_rdev
            machine.run(f"mknod -m 600 {path} c {os.major(device)} {os.minor(device)}")
        machine.run("cp -r /srv/debs /tmp")
        machine.run(_NO_CGROUPS)
        try:
            yield machine
        except BaseException:
            # The run has failed already, and may have left a move that never ends.
            if process.alive:
                machine.attempt("systemctl stop pageferry-shutdown")
            raise
    finally:
        process.signal(signal.SIGTERM)
        process.wait()
        for cgroup in cgroups:
            for folder, _, _ in os.walk(cgroup, topdown=False):
                os.rmdir(folder)
        shutil.rmtree(root)


def _init_of(nspawn):
    if not nspawn.alive:
        raise nspawn.failure("could not boot")
    for child in procfs.children(nspawn.pid):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{child}/comm").read_text() == "systemd\n":
                return child


def connect(*machines):
    """Joins the machines by a bridge, which is in the last of them if they are more than two."""
    *others, last = machines
    if len(others) > 1:
        last.run("ip link add eth0 type bridge")
    for other in others:
        port = other.name if len(others) > 1 else "eth0"
        ends = ["eth0", "netns", str(other.pid)], [port, "netns", str(last.pid)]
        subprocess.run(
            ["ip", "link", "add", *ends[0], "type", "veth", "peer", *ends[1]], check=True
        )
        if port != "eth0":
            last.run(f"ip link set {port} master eth0 up")
    for machine in machines:
        machine.run(f"ip address add {ADDRESSES[machine.name]}/24 dev eth0; ip link set eth0 up")
