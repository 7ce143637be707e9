"""Builds the guest's kernel and initramfs from Debian's packages."""

import fcntl
import functools
import lzma
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from rig.built import copy_built

_INIT = Path(__file__).parent / "guest/init"
# In the order in which they need each other.
_MODULES = """virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover
    net_failover virtio_net virtio_blk virtio_balloon""".split()

APT = ("apt-get", "-qq", "-oAPT::Sandbox::User=root")


def output(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


def fetch(packages, folder):
    """Downloads the packages that packages() names, with fresh lists if that fails."""
    try:
        output(*APT, "download", *packages(), cwd=folder)
    except subprocess.CalledProcessError:
        output(*APT, "update")
        output(*APT, "download", *packages(), cwd=folder)


def _download(folder):
    def packages():
        needs = output("apt-cache", "depends", "linux-image-cloud-amd64", text=True)
        return [*re.findall(r"Depends: (linux-image-\S+)", needs), "busybox-static"]

    fetch(packages, folder)


def unpacked(cache, download, prepare=lambda root: None):
    """Returns the folder `cache`, with the packages that download(folder) fetches the first time.

    They are only unpacked: installing them would change how this machine boots, or its QEMU.
    """
    with open(cache.with_suffix(".lock"), "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not cache.exists():
            with tempfile.TemporaryDirectory(dir=cache.parent) as folder:
                download(folder)
                for package in Path(folder).glob("*.deb"):
                    output("dpkg-deb", "--extract", package, f"{folder}/root")
                prepare(Path(folder, "root"))
                Path(folder, "root").rename(cache)
    return cache


def _copy(file, to):
    to.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(file, to)


def copy_libraries(program, root):
    """Copies this machine's libraries that the program needs into a guest's `root`."""
    for library in re.findall(r"\s/(\S+)", output("ldd", program, text=True)):
        _copy(f"/{library}", root / library)


def busybox(debian):
    return next(debian.glob("**/bin/busybox"))


def add_modules(debian, names, folder):
    """Copies the kernel's modules in that order, but for those that are built into it."""
    built_in = next(debian.rglob("modules.builtin")).read_text()
    folder.mkdir(parents=True)
    for order, name in enumerate(names):
        if f"/{name}.ko" not in built_in:
            file = next(debian.rglob(f"{name}.ko*"))
            code = lzma.decompress(file.read_bytes()) if file.suffix == ".xz" else file.read_bytes()
            (folder / f"{order:02}-{name}.ko").write_bytes(code)


def _pack(debian, programs, initramfs):
    root = initramfs.with_name("root")
    _copy(_INIT, root / "init")
    _copy(busybox(debian), root / "bin/busybox")
    add_modules(debian, _MODULES, root / "modules")
    for name, program in programs.items():
        _copy(program, root / "bin" / name)
        copy_libraries(program, root)
    for folder in ("dev", "mnt", "proc", "sys"):
        (root / folder).mkdir()

    names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*"))).encode()
    cpio = [busybox(debian), "cpio", "-o", "-H", "newc"]
    initramfs.write_bytes(output(*cpio, input=names, cwd=root, stderr=subprocess.DEVNULL))


def build(programs, directory):
    """Returns a kernel and an initramfs. Downloads are kept beside `programs`."""
    debian = unpacked(programs.parent / "debian-guest", _download)
    kernel = next(debian.glob("boot/vmlinuz-*"))
    # Redis is one program with several names, and redis-tools has it without starting a service.
    inside = {
        "redis-server": Path("/usr/bin/redis-check-rdb"),
        "pageferry-load": programs / "pageferry-load",
    }
    inputs = [Path(__file__), _INIT, kernel, *inside.values()]
    pack = functools.partial(_pack, debian, inside)
    return kernel, copy_built(directory / "initramfs", inputs, pack)
