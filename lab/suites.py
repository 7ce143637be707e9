"""The releases of Debian that the project supports, and which of them this machine runs."""

import platform
import subprocess
from typing import NamedTuple


class Release(NamedTuple):
    suite: str
    number: int
    qemu: str
    libvirt: int
    postgresql: int


RELEASES = {
    release.suite: release
    for release in (Release("trixie", 13, "10", 11, 17), Release("bookworm", 12, "7.2", 9, 15))
}
if (_suite := platform.freedesktop_os_release().get("VERSION_CODENAME", "")) not in RELEASES:
    raise SystemExit("dev: the lab runs only on Debian 13 and 12")
OWN = RELEASES[_suite]


def sources(release: Release) -> list[str]:
    """Returns apt's lines for a release with its updates, from the mirrors of this machine."""
    line = "deb $(REPO_URI) $(RELEASE) main"
    command = ["apt-get", "indextargets", "--format", line, "Origin: Debian"]
    lines = subprocess.check_output(command, text=True).splitlines()
    own = {line for line in lines if f" {OWN.suite}" in line and "backports" not in line}
    return sorted(line.replace(f" {OWN.suite}", f" {release.suite}") for line in own)
