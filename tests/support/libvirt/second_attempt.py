"""What test_libvirt_second_attempt.py shares with other tests."""

import shutil
import signal
import subprocess

from libvirt.vcpu_log import VcpuLog
from rig import wait_until
from support.libvirt.emulator import PACKAGING
from support.libvirt.handover import runs_on


def hooked(cloud, *names):
    hosts = cloud.hosts(*names)
    for host in hosts:
        (hooks := host.folder / "etc/libvirt/hooks/qemu.d").mkdir(parents=True)
        shutil.copy(PACKAGING / "libvirt/hook", hooks / "pageferry")
        host.kill_libvirtd()
        host.start_libvirtd()
    return hosts


def kill(host):
    host.kill_qemu("db1")
    wait_until(lambda: not host.qemu("db1"), "QEMU to die")


def kill_both(source, destination):
    """The destination hears nothing more while its QEMU lives."""
    destination.agent.pause()
    kill(source)
    kill(destination)
    destination.agent.resume()
    destination.signal_libvirtd(signal.SIGCONT)
    source.agent.set_max_rate(0)


def await_the_question(source):
    now = source.agent.wait("db1", lambda m: m.outcome or m.waiting_for.startswith("retry or"))
    assert not now.outcome


def xml_of(host, event):
    return host.folder / f"lib/pageferry/db1.{event}.xml"


def await_domain(cloud, host, xml):
    wait_until(lambda: "db1" not in host.virsh("list", "--all"), "libvirt to give the last QEMU up")
    subprocess.run(
        [*host.wrapper, PACKAGING / "libvirt/await-domain", xml], check=True, timeout=120
    )


def bring_back(domain, source, destination, xml=None, **route):
    await_the_question(source)
    await_domain(domain.cloud, destination, xml or xml_of(destination, "migrate"))
    source.agent.retry("db1", **route)
    now = source.agent.wait("db1", lambda m: m.outcome or m.waiting_for.startswith("retry or"))
    assert not now.waiting_for
    assert source.agent.wait("db1").outcome == destination.agent.wait("db1").outcome == "completed"
    assert destination.state("db1").startswith("paused")
    destination.virsh("resume", "db1")
    runs_on(destination)
    domain.audit()
    assert not VcpuLog(domain).second_run()
    assert not source.agent.keepers()
    wait_until(lambda: not list(source.folder.glob("*.offer")), "the note to go")
