"""Keeps what a release's programs store, and what they show of it.

    PYTHONPATH=lab:tests PAGEFERRY_BIN=CHECKOUT/build/release/bin \
        /usr/bin/python3 tests/stored/record.py tests/stored/COMMIT [FORMAT...]

Run it, as root, on each release that lab/RELEASE comes to name. Never change what it has written.
"""

import base64
import json
import lzma
import os
import shutil
import sys
from pathlib import Path
from unittest import mock

import pytest
from ceph import POOL, Ceph
from fake_vmm import LOAD, FakeVmm
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from libvirt import EMULATOR, Cloud, LoadedDomain, Move
from qemu.versions import QEMU
from rig import Rig, procfs, wait_until
from support.counting import Counting
from support.libvirt.adopt import OwnHost
from support.staging import SMALL

CELL = "east"
ATTRIBUTE = "user.pageferry.fence"
MEMORY = bytes(range(256)) * 4096
MEMORY_AT = 0x300000
LIBVIRTS_FILES = "/var/lib/libvirt/qemu"
PRIVATE_DOMAIN = f"""<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
<name>db1</name><memory unit='MiB'>16</memory><features><acpi/></features>
<os><type machine='pc-q35-7.2'>hvm</type><loader type='rom'>{LIBVIRTS_FILES}/firmware</loader></os>
<devices><emulator>{EMULATOR}</emulator></devices><qemu:commandline><qemu:arg value='-device'/>
<qemu:arg value='loader,file={LIBVIRTS_FILES}/data,addr={MEMORY_AT},force-raw=on'/>
</qemu:commandline></domain>"""


def recorded(pattern):
    """Runs a test with each `file` of that name, from every release that has one."""
    files = sorted(Path(__file__).parent.glob(f"*/{pattern}"))
    assert files
    return pytest.mark.parametrize("file", files, ids=lambda it: f"{it.parent.name}/{it.name}")


def as_json(shown):
    return json.dumps(shown, default=lambda x: x.hex() if isinstance(x, bytes) else vars(x))


def history(rig, folder):
    """The history with its recordings, and the fleet's intent."""
    plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths)
    a, b = (Machine(rig, name, CELL, name, plane.addresses(CELL), "64MiB") for name in "ab")
    a.vmms.boot("db", "4MiB")
    plane.await_hosts(2)
    a.host.migrate("db", b.host, precopy_passes=0)
    a.host.wait("db")
    plane.ask("cordon", "b")
    plane.ask("rollout", "start", "--detach", "--name", "june", "--max-out-per-cell", 1)
    plane.ask("rollout", "pause")

    def is_debriefed():
        return not vars(a.host.api.call("GetReport", id_or_vm="db")).get("debrief_is_pending")

    wait_until(is_debriefed, "the debrief")
    a.host.stop()
    a.host.start()
    (folder / "state").mkdir(parents=True)
    for file in a.host.config["state_dir"].iterdir():
        if file.suffix in (".migration", ".recording", ".traces"):
            shutil.copy(file, folder / "state")
    report = a.host.api.call("GetReport", id_or_vm="db")
    shown = dict(report=report, rollout=plane.ask("rollout", "status")[0]["rollout"])
    (folder / "shown.json").write_text(as_json(shown) + "\n")
    stored = json.loads(plane.etcd[0].ctl("get", f"/pageferry/{CELL}/intent", "-w", "json").stdout)
    (folder / "intent").write_bytes(base64.b64decode(stored["kvs"][0]["value"]))


def ledgers(rig, folder):
    """Those of both ends of a move, while the destination loads the VM."""
    a, b = rig.host("a"), rig.host("b")
    leaving, arriving = FakeVmm(MEMORY, "db"), FakeVmm(bytes(len(MEMORY)), "db", True, LOAD)
    assert leaving.attach(a) and arriving.attach(b)
    move = a.migrate("db", b, 1).id
    wait_until(lambda: arriving.loaded, "the load")
    shown = {}
    for host, vmm in (a, leaving), (b, arriving):
        now = host.status(move)
        file = Path(f"/proc/self/fd/{vmm.ledger.fileno()}")
        name = str(file.readlink()).removeprefix("/memfd:").removesuffix(" (deleted)")
        (folder / f"{now.role}.ledger.xz").write_bytes(lzma.compress(file.read_bytes()))
        fields = "id vm role peer memory_bytes".split()
        shown[now.role] = {"name": name, "move": {key: getattr(now, key) for key in fields}}
    (folder / "ledgers.json").write_text(as_json(shown) + "\n")


def move_away(rig, a, b):
    (vm := rig.vm(SMALL, name="db")).boot(a)
    wait_until(lambda: "db" in a.vms(), "the VMM to attach")
    vm.expect(b)
    move = a.migrate("db", b, 1).id
    assert a.wait(move).outcome == b.wait(move).outcome == "completed"
    wait_until(lambda: not list(a.directory.glob("*.moves/*")), "the notice to go")
    assert a.stop() == 0


def keep_departure(host, file):
    """Only later releases have it on the disk too."""
    on_disk, link = host.config["state_dir"] / "left/db", f"{host.vmm_socket}.left/db"
    file.with_suffix(".link").write_text(os.readlink(link))
    if on_disk.exists():
        shutil.copy(on_disk, file.with_suffix(".left"))


def marks(rig, folder, storage):
    """The mark of a VM that has moved from a to b, and a's record of that departure."""
    (shared := rig.directory / "shared").mkdir()
    if storage == "image":
        (shared / "disk").touch()
    variable = dict(image=("GUEST_DISK", shared / "disk"), directory=("FENCE", shared))[storage]
    with mock.patch.dict(os.environ, {f"PAGEFERRY_{variable[0]}": str(variable[1])}):
        move_away(rig, a := rig.host("a"), rig.host("b"))
    mark = os.getxattr(shared / "disk", ATTRIBUTE) if storage == "image" else None
    (folder / f"{storage}.mark").write_bytes(mark or (shared / "db").read_bytes())
    keep_departure(a, folder / storage)


def header_keys(ceph, image):
    """The values that pageferry has put into the omap of an image's header."""
    rados, header, file = ("rados", "-p", POOL), ceph.header_of(image), ceph.folder / "value"
    values = {}
    for key in ceph.run(*rados, "listomapkeys", header).split():
        if key.startswith("pageferry."):
            ceph.run(*rados, "getomapval", header, key, file)
            values[key] = file.read_bytes()
    return values


def mark_on_rbd(rig, folder):
    """That of a VM that has moved from a to b, where its QEMU holds the lock."""
    (ceph := Ceph(rig)).create_image("disk")
    for _ in range(100):  # So that no early client of another cluster has the holder's number.
        ceph.run("rados", "lspools")
    a, b = rig.host("a"), rig.host("b")
    Counting(rig, a, QEMU, *ceph.drive("disk")).await_counting()
    Counting(rig, b, QEMU, *ceph.drive("disk"), incoming=True)
    move = a.migrate("db1", b).id
    assert a.wait(move).outcome == b.wait(move).outcome == "completed"
    wait_until(lambda: len(ceph.watchers("disk")) == 1, "the source to close the image")
    kept = dict(omap=header_keys(ceph, "disk"), holder=ceph.watchers("disk")[0])
    (folder / "rbd.json").write_text(as_json(kept) + "\n")


def departure(rig, folder):
    """That of a VM without a fence."""
    move_away(rig, a := rig.host("a"), rig.host("b"))
    keep_departure(a, folder / "unfenced")


def listing(host):
    return host.cli("--json", "list").stdout


def attempts(rig, folder):
    """Of a domain that QEMU itself has moved."""
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    (domain := LoadedDomain(cloud)).boot(alpha)
    alpha.virsh("migrate-setmaxdowntime", domain.name, 60_000)
    Move(domain, alpha, beta, "--compressed").succeed()
    agent = alpha.agent
    wait_until(lambda: "OUTCOME_COMPLETED" in listing(agent), "its ending")
    assert agent.stop() == 0
    agent.start()
    shutil.copy(agent.config["state_dir"] / "libvirt.attempts", folder)
    (folder / "attempts.json").write_text(listing(agent))


def put_guests_files(host, data):
    """A saved domain names them by these paths. Its guest only halts."""
    (host.folder / "lib/qemu/firmware").write_bytes(bytes.fromhex("f4ebfd90") * 0x4000)
    (host.folder / "lib/qemu/data").write_bytes(data)


def saved_domain(rig, folder):
    """One with private memory, which the emulator has shared."""
    (host,) = (cloud := Cloud(rig)).hosts("alpha")
    host.share_small_pages()
    put_guests_files(host, MEMORY)
    (xml := cloud.storage / "db1.xml").write_text(PRIVATE_DOMAIN)
    host.virsh("create", xml)
    assert procfs.descriptors(host.qemu("db1"), "qemu_back_mem")
    host.virsh("save", "db1", f"{LIBVIRTS_FILES}/db1.saved")
    saved = (host.folder / "lib/qemu/db1.saved").read_bytes()
    (folder / "shared-domain.saved.xz").write_bytes(lzma.compress(saved))


def adoptable_files(host):
    """The text of each file that `adopt` may change, or where it links to."""
    patterns = "etc/libvirt/*", "etc/pageferry/*", "usr/bin/qemu*", "var/lib/dpkg/diversions"
    return {
        str(file.relative_to(host.root)): (
            {"link": str(file.readlink())}
            if file.is_symlink()
            else {"text": file.read_text(), "mode": file.stat().st_mode & 0o777}
        )
        for pattern in patterns
        for file in sorted(host.root.glob(pattern))
    }


def adoption(rig, folder):
    before = adoptable_files(host := OwnHost(rig))
    host.run("pageferry adopt")
    files = dict(before=before, after=adoptable_files(host))
    (folder / "adopted.json").write_text(as_json(files) + "\n")


FORMATS = {
    "history": history,
    "ledgers": ledgers,
    "image": lambda rig, folder: marks(rig, folder, "image"),
    "directory": lambda rig, folder: marks(rig, folder, "directory"),
    "rbd": mark_on_rbd,
    "departure": departure,
    "attempts": attempts,
    "saved": saved_domain,
    "adoption": adoption,
}

if __name__ == "__main__":
    (into := Path(sys.argv[1])).mkdir(exist_ok=True)
    for chosen in sys.argv[2:] or FORMATS:
        with Rig() as own_rig:
            FORMATS[chosen](own_rig, into)
