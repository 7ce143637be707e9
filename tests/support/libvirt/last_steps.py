"""What test_libvirt_last_steps.py shares with other tests."""

import subprocess

from rig import wait_until

# libvirt's last command in a move.
LAST = "migrate-set-capabilities"


def await_virsh(destination):
    def is_asked():
        sockets = [*destination.wrapper, "ss", "-tnH", "state", "established", "sport = :16509"]
        lines = subprocess.check_output(sockets, text=True).splitlines()
        return any(int(line.split()[0]) > 200 for line in lines)  # More than a keepalive.

    wait_until(is_asked, "virsh to go on to the destination", every=0.05)
