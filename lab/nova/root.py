"""The root that both hosts start from: Debian 12, with its OpenStack."""

import shutil
import tempfile
from pathlib import Path

from install.machine import bootstrap
from qemu.image import fetch, output

_PYTHON = "nova keystone placement glance neutron openstackclient pymysql libvirt".split()
_INSTALLED = [f"python3-{name}" for name in _PYTHON]
_INSTALLED += "curl jq libvirt-daemon-system mariadb-server qemu-system-x86 qemu-utils".split()
_INSTALLED += ["rabbitmq-server"]
# Their scripts would ask questions, and start uwsgi.
_UNPACKED = [f"nova-{name}" for name in "common api conductor scheduler compute".split()]
_UNPACKED += ["neutron-common", "glance-common", "glance-api", "etcd-server"]


def _make(root: Path, packages: Path) -> None:
    bootstrap(root, packages, also=_INSTALLED)
    with tempfile.TemporaryDirectory() as folder:
        fetch(lambda: _UNPACKED, folder)
        for package in Path(folder).glob("*.deb"):
            output("dpkg-deb", "--extract", package, f"{folder}/all")
        output("cp", "-a", f"{folder}/all/usr", root)
    output("systemctl", "--quiet", "--root", root, "disable", "mariadb", "rabbitmq-server")


def prepare(cache: Path, packages: Path) -> Path:
    """Makes it in `cache` the first time, which takes five minutes, and puts our packages in."""
    if not cache.exists():
        shutil.rmtree(draft := cache.with_suffix(".new"), ignore_errors=True)
        _make(draft, packages)
        draft.rename(cache)
    shutil.rmtree(cache / "srv/debs")
    shutil.copytree(packages, cache / "srv/debs", ignore=shutil.ignore_patterns("source"))
    return cache
