"""A VM goes only to a machine on which its guest can run on, and is told why before it is sent."""

import re

import pytest
import suites
import support.libvirt.basics
from libvirt import LoadedDomain, Move
from qemu import Guest, Site, versions
from qemu.versions import QEMU
from rig import wait_until
from rig.units import KiB
from support import wire
from support.counting import KVM, Counting
from support.qemu.machines import assert_moves, assert_stays, pair

cloud = support.libvirt.basics.cloud
pytestmark = pytest.mark.heavy

RICH, POOR = ("-cpu", "Haswell-noTSX"), ("-cpu", "Haswell-noTSX,-avx2,-bmi1")
UPGRADES = [
    (old, new)
    for new in versions.VERSIONS
    for old in dict.fromkeys([suites.OWN.qemu, "10"])
    if new not in ("7.2", old)
]
LACK = "would lack avx2, bmi1, which"


def nic(rig, rom_kib):
    rom = rig.directory / f"{rom_kib}.rom"
    rom.write_bytes(bytes(rom_kib * KiB))
    return "-device", f"virtio-net-pci,id=nic,addr=5,romfile={rom if rom_kib else ''}"


def with_cpu_flags(rig, name, change):
    """A host whose agent finds other flags in /proc/cpuinfo."""
    with open("/proc/cpuinfo") as file:
        flags = next(line for line in file if line.startswith("flags")).split()[2:]
    (file := rig.directory / f"cpuinfo-{name}").write_text(f"flags\t: {' '.join(change(flags))}\n")
    host = rig.host(name, start=False)
    script = 'mount --bind "$0" /proc/cpuinfo && exec "$@"'
    host.agent_wrapper = ["unshare", "--mount", "sh", "-c", script, file]
    return host


def test_a_poorer_cpu_is_named(rig, a, b, qemu):
    leaving, _ = pair(rig, a, b, qemu, RICH, POOR)
    assert_stays(a, b, leaving, LACK)


@pytest.mark.parametrize(
    "name, here, there",
    [
        ("vendor", "GenuineIntel", "AuthenticAMD"),
        ("phys-bits", 46, 36),
        ("level", 13, 6),
        ("pmu", "true", "false"),
        ("hv-relaxed", "true", "false"),
    ],
)
def test_so_is_a_poorer_setting_of_the_cpu(rig, a, b, qemu, kvm, name, here, there):
    options = (["-accel", "kvm", "-cpu", f"qemu64,{name}={value}"] for value in (here, there))
    leaving, _ = pair(rig, a, b, qemu, *options)
    assert_stays(a, b, leaving, f"vCPUs' {name} is {here} at the source, and {there} at the")


def test_a_later_model_with_richer_settings_will_do(rig, a, b, qemu):
    options = ["-cpu", "Nehalem"], ["-cpu", "Haswell-noTSX,level=15"]
    assert_moves(a, b, pair(rig, a, b, qemu, *options)[1])


def test_so_is_a_feature_that_qemu_has_left_out_of_the_same_model(rig, a, b, kvm):
    """TCG has 3DNow, which hosts have long ceased to have."""
    model = ("-cpu", "qemu64,+3dnow")
    leaving, _ = pair(rig, a, b, QEMU, model, (*model, "-accel", "kvm"))
    assert_stays(a, b, leaving, "would lack 3dnow")


def test_a_richer_cpu_will_do_and_the_guest_may_then_need_it(rig, a, b, qemu):
    _, arriving = pair(rig, a, b, qemu, POOR, RICH)
    assert_moves(a, b, arriving)
    wait_until(lambda: not a.vms(), "the first QEMU to exit")
    Counting(rig, a, qemu, *POOR, incoming=True)
    assert_stays(b, a, arriving, LACK)


@pytest.mark.parametrize("machine", ["pc-i440fx-7.2", "pc-q35-7.2"])
@pytest.mark.parametrize("cpu", ["qemu64", "Skylake-Server", "max", "kvm:host", "kvm:EPYC"])
@pytest.mark.parametrize("before, qemu", UPGRADES, indirect=["qemu"], ids="qemu{}".format)
def test_an_upgrade_of_qemu_is_no_obstacle(request, rig, a, b, before, qemu, cpu, machine):
    options = ["-machine", machine, "-smp", "2", "-cpu", cpu.removeprefix("kvm:")]
    options += ["-device", "VGA", "-device", "virtio-net-pci"]
    if cpu.startswith("kvm:"):
        request.getfixturevalue("kvm")
        options += ["-accel", "kvm"]
    Counting(rig, a, versions.program(before, rig.programs), *options)
    assert_moves(a, b, Counting(rig, b, qemu, *options, incoming=True))


def test_another_machine_type_is_named(rig, a, b, qemu):
    leaving, _ = pair(rig, a, b, qemu, ["-M", "pc-q35-7.2"], ["-M", "pc-q35-7.1"])
    why = "the machine type is pc-q35-7.2 at the source, and pc-q35-7.1 at the destination"
    assert_stays(a, b, leaving, why)


@pytest.mark.parametrize("kib, there", [(64, "65536 bytes"), (200, "262144 bytes"), (0, "absent")])
def test_an_option_rom_that_qemu_would_not_load_is_named(rig, a, b, qemu, kib, there):
    leaving, _ = pair(rig, a, b, qemu, nic(rig, 100), nic(rig, kib))
    why = f"option ROM 0000:00:05.0/virtio-net-pci.rom is 131072 bytes at the source, and {there}"
    assert_stays(a, b, leaving, why)


@pytest.mark.parametrize("here, there", [(100, 120), (0, 100)])
def test_one_that_it_loads_is_no_obstacle(rig, a, b, qemu, here, there):
    assert_moves(a, b, pair(rig, a, b, qemu, nic(rig, here), nic(rig, there))[1])


def test_the_rom_of_a_device_that_was_plugged_in_counts(rig, a, b, qemu):
    leaving, _ = pair(rig, a, b, qemu, [], nic(rig, 64))
    assert a.dry_run("db1", b).fits
    assert leaving.human(f"device_add {nic(rig, 100)[1]}") == ""
    assert_stays(a, b, leaving, "option ROM")


def test_a_dry_run_goes_by_the_hosts_cpu_until_a_vmm_is_launched(rig, a, kvm):
    older = with_cpu_flags(rig, "older", lambda flags: set(flags) - {"clflushopt", "hypervisor"})
    older.config["launcher.command"] = ["false"]
    older.start()
    vm = Counting(rig, a, QEMU, *KVM)
    assert "would lack clflushopt, which" in a.dry_run("db1", older).obstacles[0]
    vm.process.kill()
    wait_until(lambda: not a.vms(), "QEMU to go")
    Counting(rig, a, QEMU, "-accel", "kvm", "-cpu", "qemu64")
    said = a.cli("migrate", "db1", *older.endpoint.cli_flags(), "--dry-run", "--sample-time", "1s")
    assert said.returncode == 0 and "only once it is launched" in said.stdout


def test_linux_stays_and_runs_on_if_the_launched_qemu_lacks_its_instructions(rig):
    site = Site(rig)
    guest = Guest(site, [("192MiB", "4KiB")], load_mib=16)
    alpha, beta = site.host("alpha"), site.host("beta")

    def use(model):
        guest.install([word.replace("Nehalem", model) for word in guest.command])

    use(RICH[1])
    guest.boot(alpha)
    use(POOR[1])
    move = alpha.cli("migrate", guest.name, *beta.endpoint.cli_flags())
    assert move.returncode == 10 and LACK in move.stdout
    guest.audit()
    wait_until(lambda: not beta.vms(), "the launched QEMU to exit")
    use(RICH[1])
    assert alpha.cli("migrate", guest.name, *beta.endpoint.cli_flags()).returncode == 0
    guest.audit()


def test_a_domain_stays_even_where_qemu_may_move_it(cloud):
    """libvirt compares named models itself, but not a CPU that has whatever its host can give."""
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = LoadedDomain(cloud)
    text = re.sub("<cpu mode.*</cpu>", "<cpu mode='maximum'/>", domain.template.read_text())
    domain.template = cloud.storage / "template.xml"
    domain.template.write_text(text)
    domain.boot(alpha)
    alpha.allow_cleartext_fallback()
    end = "</qemu:commandline>"
    words = "<qemu:arg value='-global'/><qemu:arg value='max-x86_64-cpu.popcnt=off'/>"
    move = Move(domain, alpha, beta, "--xml", domain.changed_xml({end: words + end}))
    assert "would lack popcnt" in move.fail()
    support.libvirt.basics.moved(domain, alpha, beta).by_pageferry()
    domain.audit()


def test_a_poorer_qemu_refuses_the_state_if_the_agents_have_compared_nothing(rig, a, b, relay):
    def without_traits(frame):
        return wire.encode(frame._replace(traits=b"") if isinstance(frame, wire.Hello) else frame)

    relay.encode = without_traits
    leaving, arriving = pair(rig, a, b, QEMU, RICH, POOR)
    a.migrate("db1", relay)
    assert a.wait("db1").outcome == "failed" and LACK in arriving.log.read_text()
    leaving.await_counting()
