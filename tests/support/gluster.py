"""A volume of Debian's GlusterFS. Its server and clients have a network and a /usr of their own."""

import re
import subprocess
from pathlib import Path

from qemu.image import fetch, output, unpacked
from qemu.site import PidNamespace
from rig import wait_until


def download(folder):
    plan = "apt-get", "--simulate", "--no-install-recommends", "install", "glusterfs-server"
    fetch(lambda: re.findall(r"^Inst (\S+)", output(*plan, text=True), re.MULTILINE), folder)


class Gluster:
    def __init__(self, rig):
        root = unpacked(rig.programs.parent / "debian-glusterfs", download)
        self.folder = rig.directory / "gluster"
        self.folder.mkdir()
        flags = "--net --mount --uts --mount-proc"
        self.init = rig.adopt(PidNamespace(self.folder / "namespace.log", flags)).init
        (self.folder / "hosts").write_text("127.0.0.1 localhost\n127.0.1.1 server\n")
        self.run(
            f"""ip link set lo up; hostname server; mount --bind hosts /etc/hosts
            mount -t overlay -o lowerdir={root}/usr:/usr overlay /usr
            for own in /run /var/lib /var/log; do mount -t tmpfs tmpfs $own; done
            mkdir /run/gluster /var/lib/glusterd /var/log/glusterfs
            glusterd --volfile={root}/etc/glusterfs/glusterd.vol
            gluster --mode=script volume create shared server:$PWD/brick force
            gluster volume start shared"""
        )

    def run(self, script):
        """The daemons keep their output open, so it goes to a file."""
        enter = "nsenter", f"--target={self.init}", "--net", "--mount", "--uts", "--pid"
        with open(said := self.folder / "said", "w") as file:
            command = [*enter, "sh", "-ec", f"cd {self.folder}; {script}"]
            done = subprocess.run(command, stdout=file, stderr=file, timeout=300)
        assert done.returncode == 0, said.read_text()
        return said.read_text()

    def mount(self, host):
        """Returns the volume as a new client shows it."""
        self.run(f"mkdir {host}; glusterfs --volfile-server=server --volfile-id=shared $PWD/{host}")
        return Path(f"/proc/{self.init}/root{self.folder}/{host}")

    def restart(self):
        """The volume's server forgets all locks."""
        pid = int(self.run("cat /run/gluster/vols/shared/*.pid"))
        self.run(f"kill -KILL {pid}")
        status = "gluster --xml volume status shared"
        wait_until(lambda: "<status>0</status>" in self.run(status), "the server to be missed")
        self.run("gluster volume start shared force")
