"""The QEMUs that the lab runs: Debian's own, and those of its backports and its newest suite."""

import functools
import os
import re
import shutil
import subprocess
from pathlib import Path

import suites
from rig import RigError

from .image import APT, output, unpacked

QEMU = "qemu-system-x86_64"
QEMU_7_2 = QEMU if suites.OWN.qemu == "7.2" else None
# "newest" is left out unless it is asked for, since that suite changes from day to day. Any other
# word is the path of a QEMU.
_BY_DEFAULT = dict.fromkeys([suites.OWN.qemu, "10"])
VERSIONS = tuple(os.environ.get("PAGEFERRY_TEST_QEMUS", "").split() or _BY_DEFAULT)

_RELEASE = suites.OWN.suite
_NEWEST_SUITE = "sid"
_PACKAGES = ("qemu-system-x86", "qemu-system-common", "qemu-system-data", "qemu-block-extra")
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


def _download(folder: str, suite: str, *request: str) -> None:
    """Uses package lists of its own, so that this machine's sources stay as they are."""
    indexes = output("apt-get", "update", "--print-uris", text=True)
    if not (mirror := re.search(rf"'(\S+)/dists/{_RELEASE}/InRelease'", indexes)):
        raise NoSuchQemu(f"the QEMU of {suite} cannot be had: apt has no source for {_RELEASE}")
    Path(folder, "sources.list").write_text(f"deb {mirror[1]} {suite} main\n")
    Path(folder, "lists/partial").mkdir(parents=True)
    apt = [*APT, f"-oDir::Etc::SourceList={folder}/sources.list", "-oDir::Etc::SourceParts=-"]
    apt += [f"-oDir::State::Lists={folder}/lists", f"-oDir::Cache={folder}"]
    try:
        output(*apt, "update")
        output(*apt, *request, cwd=folder)
    except subprocess.CalledProcessError:
        raise NoSuchQemu(f"the QEMU of {suite} cannot be had: apt cannot get that suite") from None


def _download_backport(folder: str, packages: tuple[str, ...] = _PACKAGES) -> None:
    suite = f"{_RELEASE}-backports"
    _download(folder, suite, "download", *(f"{name}/{suite}" for name in packages))


def _download_newest(folder: str) -> None:
    """With all that it needs, down to the C library. To apt, nothing is installed here."""
    Path(folder, "status").touch()
    places = f"-oDir::State::Status={folder}/status", f"-oDir::Cache::Archives={folder}"
    only_download = "install", "--download-only", "--no-install-recommends"
    _download(folder, _NEWEST_SUITE, *places, *only_download, *_PACKAGES)


def _bind_to_own_libraries(root: Path, home: Path) -> None:
    """Has the QEMU in `root` run on the libraries beside it, once that is at `home`.

    A script in its place would get the adapter preloaded.
    """
    libraries = home / "usr/lib/x86_64-linux-gnu"
    loader = ["--set-interpreter", libraries / "ld-linux-x86-64.so.2"]
    output("patchelf", *loader, "--force-rpath", "--set-rpath", libraries, root / "usr/bin" / QEMU)
    (root / "usr/bin/qemu-bundle").symlink_to("../..")  # Where it looks for firmware and modules.


@functools.cache
def program(version, programs):
    """Returns the command for one of VERSIONS. Downloads are kept beside `programs`."""
    if version == suites.OWN.qemu:
        return QEMU
    if version == "7.2":
        raise NoSuchQemu("only Debian 12 has QEMU 7.2")
    if version == "10":
        root = unpacked(programs.parent / "debian-qemu-10", _download_backport)
    elif version == "newest":
        home = programs.parent / "debian-newest-qemu"
        root = unpacked(home, _download_newest, lambda new: _bind_to_own_libraries(new, home))
    else:
        return version
    return str(root / "usr/bin" / QEMU)


def modules_of(qemu: str) -> str:
    """What $QEMU_MODULE_DIR has to be for a result of program() to load a driver, such as RBD's."""
    return str(Path(shutil.which(qemu) or qemu).parents[1] / "lib/x86_64-linux-gnu/qemu")


def newer_libvirt(programs):
    """Returns the folder of libvirt 11 and QEMU 10, or "" if this machine has them."""
    if suites.OWN.libvirt >= 11:
        return ""
    download = functools.partial(_download_backport, packages=_WITH_LIBVIRT)
    return unpacked(programs.parent / "debian-libvirt", download)
