"""pageferry-qemu under a libvirt, with a QEMU or on a host that is not as it expects."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
import support.libvirt.basics
from install.machine import own_cgroups
from libvirt import EMULATOR, NATIVE, Cloud, LoadedDomain, Move, VirshError
from libvirt.vcpu_log import VcpuLog
from libvirt.wiretap import Wiretap
from qemu import Client, versions
from rig import wait_until
from rig.process import Process
from support.libvirt.basics import A_MINUTE_MS, aborted, booted, moved, switched_over
from support.libvirt.emulator import PACKAGING

cloud, hosts, wiretap = (
    support.libvirt.basics.cloud,
    support.libvirt.basics.hosts,
    support.libvirt.basics.wiretap,
)
pytestmark = pytest.mark.heavy


def with_secrets(cloud, **options):
    domain = booted(cloud, **options)
    with Client(cloud) as client:
        client.await_writes()
    return domain


def stays_unseen(domain, source, destination, wiretap, *flags, meanwhile=lambda move: None):
    """Returns what virsh says."""
    source.virsh("migrate-setmaxdowntime", domain.name, A_MINUTE_MS)
    move = Move(domain, source, destination, *flags)
    meanwhile(move)
    move.process.wait()
    assert not wiretap.take_secrets()
    assert "allow-cleartext-fallback" in move.fail()
    return move.said()


@pytest.mark.parametrize("has_key", [True, False])
def test_a_capability_that_libvirt_adds_does_not_send_memory_in_the_clear(
    cloud, hosts, wiretap, has_key
):
    """A backup's checkpoint has libvirt turn `dirty-bitmaps` on."""
    alpha, beta = hosts
    domain = with_secrets(cloud)
    alpha.virsh("checkpoint-create-as", "db1", "nightly")
    disk = cloud.storage / "new.qcow2"

    def flags():
        subprocess.run(["qemu-img", "create", "-qf", "qcow2", disk, "32M"], check=True)
        shutil.chown(disk, domain.disk.stat().st_uid)
        return "--copy-storage-all", "--xml", domain.changed_xml({domain.disk: disk})

    def withhold_the_streams_key(move):
        wait_until(lambda: "blockdev-mirror" in move.dialogue(alpha), "the disk to have its key")
        alpha.block_port(beta.agent.endpoint.bulk_port)
        alpha.limit(10_000)

    if not has_key:
        alpha.limit(1)  # The copy of the disk would take a minute.
        said = stays_unseen(domain, *hosts, wiretap, *flags(), meanwhile=withhold_the_streams_key)
        assert "dirty-bitmaps" in said
        alpha.allow_cleartext_fallback()
    assert "dirty-bitmaps" in moved(domain, alpha, beta, *flags()).why_native()
    assert bool(wiretap.take_secrets()) != has_key
    domain.disk = disk
    domain.audit()


@pytest.mark.parametrize("symbol", ["hmp_loadvm", "memory_region_is_mapped"])
def test_an_upgrade_of_qemu_does_not_send_memory_in_the_clear(cloud, hosts, wiretap, symbol):
    """The new QEMU has renamed one of its internal functions."""
    program, name = Path(NATIVE).read_bytes(), f"\0{symbol}\0".encode()
    (newer := cloud.storage / "qemu").write_bytes(program.replace(name, name.upper(), 1))
    newer.chmod(0o755)
    for host in hosts:
        host.replace_file(NATIVE, newer)
    domain = with_secrets(cloud, memory="small")
    assert "this QEMU" in moved(domain, *hosts).why_native()
    assert not wiretap.take_secrets()
    hosts[1].block_port(hosts[0].agent.endpoint.bulk_port)
    assert "this QEMU" in stays_unseen(domain, *hosts[::-1], wiretap)


def test_a_domain_does_not_start_without_the_adapter_unless_it_may_move_in_the_clear(cloud):
    (alpha,) = cloud.hosts("alpha")
    (alone := cloud.storage / "bin").mkdir()
    emulator = shutil.copy(cloud.rig.programs / "pageferry-qemu", alone)
    with pytest.raises(VirshError, match="not started.*allow-cleartext-fallback"):
        booted(cloud, emulator=emulator)
    alpha.allow_cleartext_fallback()
    alpha.virsh("create", cloud.domains[0].xml())


def test_libvirt_11_moves_a_domain_on_pageferry_and_never_in_the_clear(rig):
    try:
        cloud = Cloud(rig, packages=versions.newer_libvirt(rig.programs))
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))
    alpha, beta = cloud.hosts("alpha", "beta")
    assert int(alpha.virsh("--version").split(".")[0]) >= 11
    with Wiretap(cloud, alpha) as wiretap:
        domain = with_secrets(cloud)
        aborted(domain, alpha, beta)
        moved(domain, alpha, beta, "--p2p", "--auto-converge").by_pageferry()
        moved(domain, beta, alpha, "--postcopy").by_pageferry()
        early = switched_over(domain, alpha, beta, "--p2p", "--postcopy-bandwidth", "50")
        early.succeed()
        assert early.by_pageferry().postcopy_s > 0
        assert not wiretap.take_secrets()

        alpha.agent.kill()
        for flags in ((), ("--postcopy",)):
            stays_unseen(domain, beta, alpha, wiretap, *flags)
    domain.audit()


def test_shared_memory_in_a_plain_file_is_the_users_choice_of_qemus_own_migration(rig):
    if subprocess.check_output(["stat", "-fc", "%T", rig.directory]).strip() == b"tmpfs":
        pytest.skip("the lab's folder is on tmpfs")
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain = LoadedDomain(cloud, memory="small")
    domain.fields["backing"] = "<source type='file'/><access mode='shared'/>"
    domain.boot(alpha)
    assert "tmpfs or hugetlbfs" in moved(domain, alpha, beta).why_native()


def test_it_does_not_run_itself_for_ever(rig):
    """It is at QEMU's own path, and there is no /etc/pageferry/qemu."""
    script = f'mount --bind "$0" {NATIVE} && exec {NATIVE} -version'
    command = ["unshare", "--mount", "sh", "-c", script, rig.programs / Path(EMULATOR).name]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and "is this program" in done.stderr


@contextlib.contextmanager
def watched_by_the_package(host, emulator, kind="path"):
    """Runs the package's units under a systemd of their own, with the lab's paths in them."""
    (units := host.folder / "units").mkdir()
    for unit in (PACKAGING / "libvirt").glob("pageferry-qemu-changed*"):
        text = unit.read_text().replace("/usr/bin/pageferry-qemu", str(emulator))
        text = text.replace("=/etc/", f"={host.folder}/etc/").replace("=1min", "=2s")
        (units / unit.name).write_text(text.replace("[Unit]", "[Unit]\nDefaultDependencies=no"))
    environment = ["env", f"SYSTEMD_UNIT_PATH={units}", f"XDG_RUNTIME_DIR={host.folder}"]
    watches = [unit.name for unit in units.glob(f"*.{kind}")]
    wants = f"[Unit]\nDefaultDependencies=no\nWants={' '.join(watches)}\n"
    (units / "watches.target").write_text(wants)

    def is_waiting():
        ask = [*environment, *"systemctl --user show --value -p SubState".split(), *watches]
        states = subprocess.run(ask, capture_output=True, text=True).stdout.split()
        return states == ["waiting"] * len(watches)

    with own_cgroups(f"pageferry-units-{os.getpid()}") as inside:
        script = """mount -t tmpfs none /run; mkdir -p /run/systemd/system
            exec /lib/systemd/systemd --user --log-target=console --unit=watches.target"""
        command = [*inside, *environment, "unshare", "--mount", "sh", "-ec", script]
        systemd = Process(command, host.log.with_name("systemd.log"))
        try:
            wait_until(lambda: is_waiting() or not systemd.alive, "systemd to watch", every=0.05)
            if not systemd.alive:
                raise systemd.failure("could not start")
            yield systemd
            wait_until(is_waiting, "systemd to have done", every=0.05)
        finally:
            systemd.kill()


@pytest.mark.parametrize(
    "change", ["a new link", "another link", "while systemd is slow", "another target", "by hand"]
)
def test_libvirt_notices_when_the_link_names_another_qemu(cloud, change):
    """The other QEMU differs in the name of its newest machine type."""
    (alpha,) = cloud.hosts("alpha")
    (newer := cloud.storage / "bin/qemu").parent.mkdir()
    target, link = Path(shutil.copy(NATIVE, newer.parent)), alpha.folder / "etc/pageferry/qemu"
    if change != "a new link":
        link.symlink_to(target)
    emulator = Path(shutil.copy(cloud.rig.programs / "pageferry-qemu", newer.parent))

    def newest():
        return alpha.virsh("domcapabilities", "--emulatorbin", emulator, "--machine", "pc")

    for folder in ("lib", "share"):
        (cloud.storage / folder).symlink_to(f"/usr/{folder}")
    own = re.search("<machine>(pc-i440fx-[0-9.]+)</machine>", newest())[1]
    other = own[:-1] + "9"
    newer.write_bytes(Path(NATIVE).read_bytes().replace(own.encode(), other.encode()))
    newer.chmod(0o755)

    def make_change():
        if change == "another target":
            return newer.rename(target)
        link.unlink(missing_ok=True)
        link.symlink_to(newer)

    if change == "by hand":
        make_change()
        time.sleep(1)  # libvirt compares whole seconds.
        emulator.touch()
    else:
        before = emulator.stat().st_ctime_ns
        with watched_by_the_package(alpha, emulator) as systemd:
            if change == "while systemd is slow":
                systemd.signal(signal.SIGSTOP)
                time.sleep(0.1)
            make_change()
            systemd.signal(signal.SIGCONT)
            wait_until(lambda: emulator.stat().st_ctime_ns != before, "the package to notice")
    assert f"<machine>{other}</machine>" in newest()


def test_so_it_does_of_a_link_further_on_the_way(cloud):
    (alpha,) = cloud.hosts("alpha")
    emulator, middle = cloud.storage / "pageferry-qemu", cloud.storage / "current"
    emulator.touch()
    middle.symlink_to("/usr/bin")
    (alpha.folder / "etc/pageferry/qemu").symlink_to(middle / "true")

    def changed_at():
        return emulator.stat().st_ctime_ns

    before = changed_at()
    with watched_by_the_package(alpha, emulator, "timer"):
        wait_until(lambda: changed_at() != before, "the first look")
        before = changed_at()
        time.sleep(4)
        assert changed_at() == before
        middle.unlink()
        middle.symlink_to(cloud.storage)
        wait_until(lambda: changed_at() != before, "the package to notice")


def test_the_status_counts_as_blackout_only_what_follows_the_guests_stop(cloud, hosts):
    """Its end is when the source hears of it, so only the beginning is held to QEMU's trace."""
    domain = booted(cloud)
    vcpus = VcpuLog(domain)
    migration = moved(domain, *hosts).by_pageferry()
    began = migration.started_unix_ms / 1e3 + migration.precopy_s
    # QEMU's trace is written before the adapter's stamp. But the start is cut to whole
    # milliseconds, and the wall clock may be slewed by 500 ppm.
    assert began > vcpus.changes()[-2].time - 0.001 - 500e-6 * migration.precopy_s


@pytest.mark.parametrize("odd", ["1", "db+1"])
def test_the_domain_that_is_named_is_the_one_that_moves(cloud, odd):
    """A number is also another domain's id, and a name that we do not allow goes by its UUID."""
    # The packaged script, but for the lab's transport and storage.
    script = (PACKAGING / "libvirt/move-domain").read_text()
    script = script.replace("qemu+ssh", "qemu+tcp").replace("--live", "--live --unsafe")
    (file := cloud.storage / "move-domain").write_text(script)
    command = ["sh", "-c", f'exec sh {file} "$PAGEFERRY_VM:$PAGEFERRY_DESTINATION"']
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.migrate_command": command})
    for number, name in enumerate(("other", odd), 1):
        LoadedDomain(cloud, name, load_mib=4).boot(alpha)
        alpha.virsh("migrate-setmaxdowntime", number, A_MINUTE_MS)
    alpha.agent.cli("migrate", odd if odd == "1" else alpha.virsh("domuuid", odd), "--to", "beta")
    assert beta.virsh("list", "--name").split() == [odd]
