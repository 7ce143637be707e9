"""What test_adopt.py shares with other tests."""

import subprocess

import pytest
from support import ROOT

PACKAGING = ROOT / "packaging"
QEMU, EMULATOR = "/usr/bin/qemu-system-x86_64", "/usr/bin/pageferry-qemu"
AGENT_TOML, QEMU_CONF = "/etc/pageferry/agent.toml", "/etc/libvirt/qemu.conf"
AS_NOBODY = 'user = "nobody"\n'

ENTER = """
for folder in usr/bin etc; do
  mount -t overlay -o "lowerdir=/$folder,upperdir=$0/$folder,workdir=$0/work/$folder" none /$folder
done
for folder in run var/lib/dpkg var/log sys/devices/system/cpu; do
  mount --bind "$0/$folder" /$folder
done
exec "$@"
"""


class OwnHost:
    """It has a real dpkg, a systemctl that only takes notes, and a QEMU that says its version."""

    def __init__(self, rig, name="host", real_qemu=False):
        self.rig, self.root = rig, rig.directory / name
        folders = "usr/bin etc work/usr/bin work/etc run/systemd/system var/lib/dpkg/updates"
        for folder in f"{folders} var/log sys/devices/system/cpu".split():
            (self.root / folder).mkdir(parents=True)
        self.wrapper = ["unshare", "--mount", "sh", "-ec", ENTER, self.root]
        self.run("rm -rf /etc/nova /etc/libvirt /etc/pageferry /etc/dpkg/dpkg.cfg.d")
        self.run("mkdir /etc/nova /etc/libvirt /etc/pageferry")
        self.write("/sys/devices/system/cpu/online", "0-15\n")
        self.write("/sys/devices/system/cpu/isolated", "\n")
        self.write("/usr/bin/systemctl", '#!/bin/sh\necho "$*" >>/run/restarts\n', 0o755)
        self.write("/run/restarts", "")
        self.write(QEMU_CONF, AS_NOBODY, 0o600)
        self.write(AGENT_TOML, sample_config())
        self.version = 0
        if not real_qemu:
            self.upgrade_qemu()
        self.install_pageferry("1")

    def attempt(self, script):
        path = f"PATH={self.rig.programs}:/usr/sbin:/usr/bin"
        command = [*self.wrapper, "env", path, "sh", "-ec", script]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def run(self, script):
        done = self.attempt(script)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def write(self, path, text, mode=0o644):
        (file := self.root / path[1:]).write_bytes(text.encode())
        file.chmod(mode)

    def read(self, path):
        return (self.root / path[1:]).read_bytes().decode()

    def install(self, name, version, files):
        tree = self.root / f"{name}-{version}"
        control = f"Package: {name}\nVersion: {version}\nArchitecture: all\n"
        files["DEBIAN/control"] = f"{control}Maintainer: none\nDescription: none\n".encode()
        for path, contents in files.items():
            (tree / path).parent.mkdir(parents=True, exist_ok=True)
            (tree / path).write_bytes(contents)
            (tree / path).chmod(0o755)
        self.run(f"dpkg-deb -Znone -b {tree} {tree}.deb; dpkg -i {tree}.deb; rm -r {tree}*")

    def upgrade_qemu(self):
        self.version += 1
        program = f'#!/bin/sh\necho {self.version} "$@"\n'.encode()
        self.install("qemu-system-x86", self.version, {QEMU[1:]: program})

    def install_pageferry(self, version):
        files = {
            "usr/bin/pageferry-qemu": (self.rig.programs / "pageferry-qemu").read_bytes(),
            "DEBIAN/prerm": (PACKAGING / "debian/pageferry-libvirt.prerm").read_bytes(),
        }
        self.install("pageferry-libvirt", version, files)

    def assert_qemu_works(self):
        assert self.run(f"{QEMU} -version") == f"{self.version} -version\n"

    def is_adopted(self):
        return self.run(f"readlink -f {QEMU}") == "/usr/bin/pageferry-qemu\n"

    def state(self):
        """All that adopting may change."""
        files = "/usr/bin/qemu-system-x86_64* /etc/libvirt/* /etc/pageferry/*"
        listing = self.run(f"stat -c '%N %a %U' {files}; dpkg-divert --list")
        listing += "".join(map(str, self.root.glob("usr/bin/.pageferry*")))
        return listing, self.read(AGENT_TOML), self.read(QEMU_CONF)


def sample_config():
    """The packaged one, but for a user whom this machine need not have."""
    return (PACKAGING / "config/agent.toml").read_text().replace('"pageferry-vm"', '"daemon"')


@pytest.fixture
def host(rig):
    return OwnHost(rig)
