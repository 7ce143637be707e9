"""The root that all hosts start from: a release of Debian, with its OpenStack and its Ceph."""

import shutil
import subprocess
from pathlib import Path

from install.packages import mmdebstrap
from rig import RigError
from suites import Release

_PYTHON = "nova keystone placement glance neutron openstackclient pymysql libvirt rbd".split()
_INSTALLED = [f"python3-{name}" for name in _PYTHON]
_INSTALLED += """systemd-sysv dbus polkitd procps iproute2 ethtool openssh-server netcat-openbsd
    curl jq libvirt-daemon-system libvirt-clients qemu-system-x86 qemu-utils qemu-block-extra
    ceph-common ceph-mgr ceph-mon ceph-osd etcd-server mariadb-server rabbitmq-server
    openvswitch-switch""".split()
# Their scripts would ask questions, and start uwsgi.
_UNPACKED = [f"nova-{name}" for name in "common api conductor scheduler compute".split()]
_UNPACKED += ["neutron-common", "glance-common", "glance-api"]
_ON_DEMAND = """mariadb rabbitmq-server epmd.socket epmd etcd ceph.target libvirt-guests
    openvswitch-switch apt-daily.timer apt-daily-upgrade.timer"""

_CUSTOMIZE = f"""
cd /tmp; apt-get -qq download {" ".join(_UNPACKED)}
for package in *.deb; do dpkg -x $package all; done; cp -a all/usr /; rm -r all *.deb
ssh-keygen -q -N "" -f /root/.ssh/id_rsa; cp /root/.ssh/id_rsa.pub /root/.ssh/authorized_keys
printf "%s\\n" "StrictHostKeyChecking accept-new" "LogLevel ERROR" >/root/.ssh/config
for unit in {" ".join(_ON_DEMAND.split())}; do systemctl -q disable $unit || true; done
echo "cgroup_controllers = []" >>/etc/libvirt/qemu.conf # A container cannot make cgroups.
"""


def prepare(folder: Path, release: Release) -> Path:
    """Returns the root of that release. The first call makes it in `folder`, in five minutes."""
    root = folder / f"openstack-{release.suite}"
    if not root.exists():
        shutil.rmtree(draft := root.with_suffix(".new"), ignore_errors=True)
        options = ["--variant=minbase", "--skip=cleanup/apt/lists", "--dpkgopt=force-unsafe-io"]
        options += [f"--dpkgopt=path-exclude=/usr/share/{it}/*" for it in ("locale", "doc")]
        options += [f"--include={','.join(_INSTALLED)}"]
        mmdebstrap(release, draft, options, [f"chroot \"$1\" sh -ec '{_CUSTOMIZE}'"])
        draft.rename(root)
    return root


def fetch_dependencies(root: Path, shared: Path) -> None:
    """Downloads what the packages in `shared`/debs need into `shared`/archives, since the hosts
    have no way out. The root stays as it is."""
    (shared / "archives").mkdir()
    apt = "apt-get -qq -d -y --no-install-recommends -o Dir::Cache::archives=/srv/archives"
    apt += " -o Dir::Cache::pkgcache= -o Dir::Cache::srcpkgcache= -o Debug::NoLocking=1"
    debs = " ".join(f"/srv/debs/{it.name}" for it in shared.glob("debs/*.deb"))
    script = f"mount --bind {shared} {root}/srv; chroot {root} {apt} install {debs}"
    done = subprocess.run(["unshare", "--mount", "sh", "-ec", script], capture_output=True)
    if done.returncode != 0:
        raise RigError(f"{done.stderr.decode()}If {root} is old, delete it.")
