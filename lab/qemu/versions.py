"""The QEMUs that the lab runs: Debian's own, and the newer one from its backports."""

import functools
import re
import subprocess
from pathlib import Path

from rig import RigError

from .image import APT, output, unpacked

QEMU = "qemu-system-x86_64"
VERSIONS = ("7.2", "10")

_RELEASE = "bookworm"
_PACKAGES = ("qemu-system-x86", "qemu-system-common", "qemu-system-data")
_LIBVIRT_PARTS = (
    "clients",
    "common",
    "daemon",
    "daemon-common",
    "daemon-driver-qemu",
    "daemon-log",
)
_WITH_LIBVIRT = (*_PACKAGES, "seabios", "libvirt0", *(f"libvirt-{p}" for p in _LIBVIRT_PARTS))


class NoSuchQemu(RigError):
    """This machine's package mirror does not serve that version."""


def _download_backport(folder, packages=_PACKAGES):
    """Uses package lists of its own, so that this machine's sources stay as they are."""
    indexes = output("apt-get", "update", "--print-uris", text=True)
    if not (mirror := re.search(rf"'(\S+)/dists/{_RELEASE}/InRelease'", indexes)):
        raise NoSuchQemu(f"QEMU 10 cannot be had: apt has no source for {_RELEASE}")
    Path(folder, "sources.list").write_text(f"deb {mirror[1]} {_RELEASE}-backports main\n")
    Path(folder, "lists/partial").mkdir(parents=True)
    apt = [*APT, f"-oDir::Etc::SourceList={folder}/sources.list", "-oDir::Etc::SourceParts=-"]
    apt += [f"-oDir::State::Lists={folder}/lists", f"-oDir::Cache={folder}"]
    try:
        output(*apt, "update")
        output(*apt, "download", *(f"{name}/{_RELEASE}-backports" for name in packages), cwd=folder)
    except subprocess.CalledProcessError:
        raise NoSuchQemu(f"QEMU 10 cannot be had: apt cannot get {_RELEASE}-backports") from None


@functools.cache
def program(version, programs):
    """Returns the command for one of VERSIONS. Downloads are kept beside `programs`."""
    if version == "7.2":
        return QEMU
    return str(unpacked(programs.parent / "debian-qemu", _download_backport) / "usr/bin" / QEMU)


def newer_libvirt(programs):
    """Returns a folder in which libvirt 11 and QEMU 10 are unpacked."""
    download = functools.partial(_download_backport, packages=_WITH_LIBVIRT)
    return unpacked(programs.parent / "debian-libvirt", download)
