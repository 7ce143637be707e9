"""A host with a libvirtd and an agent, in namespaces of its own."""

import contextlib
import functools
import os
import re
import shutil
import signal
import subprocess
import uuid
from pathlib import Path

from qemu.monitor import Monitor
from qemu.site import PidNamespace, child_of
from rig import Endpoint, RigError, network, procfs, wait_until
from rig.process import PATIENCE_S, Process

# Debian's own number for libvirt-qemu, the user and the group.
QEMU_UID = 64055
# libvirt's number for the type of a migration's job.
_UNBOUNDED_JOB = 2

_LIBVIRTD_CONF = """
listen_tls = 0
listen_tcp = 1
auth_tcp = "none"
auth_unix_ro = "none"
auth_unix_rw = "none"
{keepalive}
host_uuid = "{uuid}"
log_filters = "2:qemu.qemu_monitor"
log_outputs = "2:file:/var/log/libvirt/monitors.log 3:file:{log}"
"""

# There is neither AppArmor nor a tree of cgroups to be had in these namespaces.
_QEMU_CONF = """
user = "{user}"
{keepalive}
security_driver = "none"
cgroup_controllers = []
remember_owner = 0
migrate_tls_x509_cert_dir = "/etc/libvirt/pki"
cgroup_device_acl = ["/dev/null", "/dev/full", "/dev/zero", "/dev/random", "/dev/urandom",
    "/dev/ptmx", "/dev/kvm", "/dev/userfaultfd"]
"""

_NETWORK = """
link set lo up
link add br0 type bridge
link set guests master br0 up
link set br0 up
address add {address}/24 dev eth0
link set eth0 up
"""


class VirshError(RigError):
    """virsh has failed. The text has what it said."""


class _Inside(Process):
    """Runs a command in the namespace for processes whose first one is `init`.

    That takes a fork, so `pid` and signals are those of the child.
    """

    def __init__(self, init, command, log):
        enter = ["nsenter", "-t", init, "--all", "--no-fork"]
        super().__init__([*enter, "timeout", "--foreground", "0", *command], log)
        self.pid = child_of(self)

    def signal(self, number):
        if self.alive:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)


class LibvirtHost:
    """`agent` is the rig's Host. Sockets, logs and users are where Debian's packages put them.

    Commands run there under `wrapper`, and under `among_processes` where its daemons see them.
    """

    def __init__(self, cloud, name, addresses, config):
        self.name, self.address = name, addresses[name]
        self.uri = f"qemu+tcp://{name}/system"
        self._cloud, self._rig = cloud, cloud.rig
        settings = {"link.listen": self.address, "local.vmm_users": ["libvirt-qemu"]}
        self.agent = self._rig.host(name, {**settings, **(config or {})}, start=False)
        self.agent.endpoint = Endpoint(name, self.address)
        self.folder = self.agent.directory
        self.log = self._rig.directory / f"{name}-libvirtd.log"
        self._write_files(addresses)
        if "fleet.planners" in self.agent.config:
            # With the kernel's, it would be one host with all the others.
            self.agent.config["fleet.boot_id_file"] = self.folder / "boot_id"
            (self.folder / "boot_id").write_text(str(uuid.uuid4()))

    def _write_files(self, addresses):
        for folder in ("dev", "etc/libvirt/pki", "etc/pageferry"):
            (self.folder / folder).mkdir(parents=True)
        self.cleartext_for_unsupported.touch()
        keepalive = f"keepalive_interval = {self._cloud.keepalive_s}"
        files = {
            "passwd": f"root:x:0:0::/root:/bin/sh\nlibvirt-qemu:x:{QEMU_UID}:{QEMU_UID}::/:\n",
            "group": f"root:x:0:\nlibvirt-qemu:x:{QEMU_UID}:\n",
            "hosts": "127.0.0.1 localhost\n" + "".join(f"{a} {n}\n" for n, a in addresses.items()),
            "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
            "libvirt/libvirtd.conf": _LIBVIRTD_CONF.format(
                uuid=uuid.uuid4(), log=self.log, keepalive=keepalive
            ),
            "libvirt/virtlogd.conf": "max_size = 0\n",
            "libvirt/qemu.conf": _QEMU_CONF.format(user=self._cloud.qemu_user, keepalive=keepalive),
        }
        for name, text in files.items():
            (self.folder / "etc" / name).write_text(text)

    def start(self):
        script = [Path(__file__).with_name("host.sh"), self.name, self.folder]
        command = ["unshare", "--net", "--mount", "--uts", "--ipc", *script]
        command += [self._rig.programs.parent, QEMU_UID, self._cloud.packages]
        holder = self._rig.adopt(Process(command, self.log))

        def is_ready():
            if not holder.alive:
                raise holder.failure("could not make its namespaces")
            return (self.folder / "ready").exists()

        wait_until(is_ready, f"the namespaces of {self.name}")
        self.wrapper = [
            "nsenter",
            "-t",
            str(holder.pid),
            "-n",
            "-m",
            "-u",
            "-i",
        ]
        for ours, theirs, bridge in (("eth0", "host", "br1"), ("guests", "guests", "br0")):
            network.ip(
                f"link add {self.name}-{theirs} type veth peer {ours} netns {holder.pid}",
                f"link set {self.name}-{theirs} master {bridge} up",
                wrapper=self._cloud.in_network,
            )
        network.ip(_NETWORK.format(address=self.address), wrapper=self.wrapper)

        # The daemons and their QEMUs leave their parents, and end with this namespace.
        self._init = self._rig.adopt(PidNamespace(self.log, "--mount-proc", self.wrapper)).init
        self.among_processes = ["nsenter", "-t", self._init, "--pid"]
        self._daemonize("virtlogd")
        self.start_libvirtd()
        self.agent.launch = functools.partial(_Inside, self._init)
        self.agent.start()

    @property
    def cleartext_for_unsupported(self):
        """The lab's hosts have this file, so that private memory moves even without agents."""
        return self.folder / "etc/pageferry/allow-cleartext-unsupported"

    def allow_cleartext_fallback(self):
        (self.folder / "etc/pageferry/allow-cleartext-fallback").touch()

    def share_small_pages(self):
        """Mounts the package's tmpfs. Without it, a domain's small pages stay private."""
        inside = ["nsenter", "-t", str(self._init), "--mount"]
        options = f"size=0,huge=always,mode=1730,gid={QEMU_UID},nosuid,nodev,noexec"
        mount = ["mount", "--mkdir", "-t", "tmpfs", "-o", options, "none", "/run/pageferry.memory"]
        subprocess.run([*inside, *mount], check=True)

    def replace_file(self, path, file):
        """The daemons here, and their QEMUs, find that file at `path`."""
        inside = ["nsenter", "-t", str(self._init), "--mount"]
        subprocess.run([*inside, "mount", "--bind", file, path], check=True)

    def set_up_migration_tls(self):
        """Gives QEMU the agent's certificate, for `virsh migrate --tls`."""
        ca, certificate, key = (self.agent.config[f"tls.{k}"] for k in ("ca", "certificate", "key"))
        files = {"ca-cert": ca}
        for side in ("server", "client"):
            files |= {f"{side}-cert": certificate, f"{side}-key": key}
        for name, file in files.items():
            shutil.copyfile(file, self.folder / f"etc/libvirt/pki/{name}.pem")

    # libvirtd and its QEMUs.

    def _daemonize(self, program, *flags):
        command = ["nsenter", "-t", self._init, "--all", f"/usr/sbin/{program}", "-d", *flags]
        process = Process(command, self.log, env={"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"})
        if process.wait() != 0:
            raise process.failure(f"could not start {program}")

    def start_libvirtd(self):
        self._daemonize("libvirtd", "--listen")

    def _daemons(self):
        """The command line of each process that has left its parent here, by its id."""
        commands = {}
        for pid in procfs.children(self._init):
            with contextlib.suppress(OSError):
                commands[pid] = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        return commands

    def signal_libvirtd(self, number):
        """Returns the processes that got the signal."""
        pids = [pid for pid, words in self._daemons().items() if words[0].endswith("/libvirtd")]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def kill_libvirtd(self):
        pids = self.signal_libvirtd(signal.SIGKILL)
        wait_until(lambda: not set(pids) & set(procfs.children(self._init)), "libvirtd to die")

    def qemu(self, domain):
        """The process id of the domain's QEMU here, or None. It does not ask libvirt."""
        for pid, words in self._daemons().items():
            if "qemu-system" in words[0] and any(w.startswith(f"guest={domain},") for w in words):
                return pid

    def kill_qemu(self, domain):
        if pid := self.qemu(domain):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def monitor(self, domain):
        """A Monitor of the domain's QEMU, behind libvirt's back. There can be one at a time."""
        return Monitor(self.folder / f"lib/qemu/{domain}.qmp")

    def allocated(self, domain):
        """The bytes that the domain's memory takes here, if it is a memfd."""
        (file, *_) = procfs.descriptors(self.qemu(domain), "memory-backend-memfd")
        return file.stat().st_blocks * 512

    def keep_log(self, domain):
        """Makes the domain's log here one of the rig's."""
        file = self.folder / f"log/qemu/{domain}.log"
        file.touch()
        os.link(file, self._rig.directory / f"{self.name}-{domain}.log")

    def dialogue(self):
        """The lines that libvirtd has sent to monitors and got from them, each after its time."""
        text = (self.folder / "log/monitors.log").read_text(errors="replace")
        lines = re.findall(r"^\S+ ([\d:.]+).*_(?:SEND_MSG|RECV_\w+): \S+ \w+=(.*?)\s*$", text, re.M)
        return [" ".join(line) for line in lines]

    def domain_log(self, domain, start=0):
        """What all QEMUs of the domain have said here, from the letter `start` on."""
        with open(self.folder / f"log/qemu/{domain}.log", "a+b") as file:
            file.seek(start)
            return file.read().decode("latin-1")

    # virsh.

    def virsh_command(self, *arguments):
        options = ["-q", "-c", "qemu:///system", "--keepalive-interval", self._cloud.keepalive_s]
        return [*self.wrapper, "virsh", *map(str, [*options, *arguments])]

    def virsh(self, *arguments):
        """Returns what it prints. Raises VirshError."""
        command = self.virsh_command(*arguments)
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        if done.returncode != 0:
            raise VirshError(f"{self.name}$ virsh {' '.join(map(str, arguments))}: {done.stderr}")
        return done.stdout.strip()

    def state(self, domain):
        """As in "running (migrated)", or None if libvirt knows no such domain."""
        try:
            return self.virsh("domstate", "--reason", domain)
        except VirshError as error:
            if "failed to get domain" not in str(error):
                raise

    def job(self, domain, *flags):
        """The job's statistics, by libvirt's names for them, such as "memory_remaining".

        While a move lasts, its destination tells only that there is a job.
        """
        try:
            lines = self.virsh("domjobinfo", "--rawstats", domain, *flags).splitlines()
        except VirshError as error:
            if "available only on the source host" not in str(error):
                raise
            return {"Job type": _UNBOUNDED_JOB}
        pairs = (line.split(":", 1) for line in lines if ":" in line)
        return {key: int(value) if value.strip().isdigit() else value for key, value in pairs}

    def watch_events(self):
        """Returns a function that gives all that `virsh event` has printed since this call."""
        log = self._rig.directory / f"{self.name}-events.log"
        command = self.virsh_command("event", "--all", "--loop")
        watcher = self._rig.adopt(Process(["stdbuf", "-oL", *command], log))

        def is_listening():
            # libvirt's own events come only from domains, so one is defined to make some.
            probe = self.folder / "probe.xml"
            probe.write_text(
                "<domain type='qemu'><name>probe</name><memory>1024</memory>"
                "<os><type arch='x86_64'>hvm</type></os></domain>"
            )
            self.virsh(f"define {probe}; undefine probe")
            return "'probe'" in log.read_text() or not watcher.alive

        wait_until(is_listening, "virsh to listen for events", every=0.05)
        return lambda: [line for line in log.read_text().splitlines() if "'probe'" not in line]

    # The network between hosts, which carries libvirt's connections and the agents'.

    def cut(self):
        """Drops all that this host sends and is sent, silently. Its guests stay in reach."""
        network.ip(f"link set {self.name}-host nomaster", wrapper=self._cloud.in_network)

    def mend(self):
        network.ip(f"link set {self.name}-host master br1", wrapper=self._cloud.in_network)

    @contextlib.contextmanager
    def deaf(self):
        """Meanwhile all that is sent to this host is dropped, and what it sends gets through."""
        tc = [*self._cloud.in_network, "tc", "qdisc"]
        where = ["dev", f"{self.name}-host", "root"]
        subprocess.run([*tc, "add", *where, "pfifo", "limit", "0"], check=True)
        yield
        subprocess.run([*tc, "delete", *where], check=True)

    def reset_connections(self):
        subprocess.run([*self.wrapper, "ss", "-tK", "src", self.address], capture_output=True)

    def block_port(self, port):
        """This host can no longer connect to that port of any other."""
        network.ip(f"rule add ipproto tcp dport {port} prohibit", wrapper=self.wrapper)

    def limit(self, mbit):
        """Caps what this host sends."""
        shaper = f"tc qdisc replace dev eth0 root tbf rate {mbit}mbit burst 256kb limit 2mb"
        subprocess.run([*self.wrapper, *shaper.split()], check=True)
