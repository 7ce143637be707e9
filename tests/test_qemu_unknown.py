"""A QEMU of an unknown version has its dirty log tried first, and then checked by every move."""

import subprocess

import pytest
from libvirt import NATIVE, Cloud
from rig import wait_until
from test_check_qemu import qemu_without
from test_libvirt_kinds import KINDS, await_verdict, carried, start
from test_qemu_log import NEW, Move, write_unlogged

pytestmark = pytest.mark.heavy


@pytest.fixture
def unknown(rig):
    return qemu_without(rig, "qmp_query_version")


def await_reason(host, text):
    wait_until(lambda: text in host.cli("list", "--vms").stdout, text, every=0.05)


def test_its_move_verifies_unasked(rig, a, b, unknown):
    move = Move(rig, a, b, unknown, before=lambda vm: await_reason(a, "not known to be safe"))
    write_unlogged(move.vm, NEW)
    migration = move.finish()
    assert (migration.tracking, migration.missed_blocks) == ("log", 1)


def test_an_agent_that_does_not_verify_gets_no_log(rig, a, b, unknown):
    """As one of the last release, this one hears no facts."""
    a.vmm_socket.with_name(f"{a.vmm_socket.name}.facts").unlink()
    move = Move(rig, a, b, unknown)
    write_unlogged(move.vm, NEW)
    assert move.finish().tracking == "comparing"


@pytest.mark.parametrize(
    "export, stand_in, cause",
    [
        ("qemu_ram_get_offset", "return 64 * 4096;", "unknown layout"),
        ("memory_global_dirty_log_start", "__builtin_trap();", "died of signal"),
    ],
)
def test_a_log_that_fails_its_trial_is_not_used_and_harms_no_vm(
    rig, a, b, unknown, monkeypatch, export, stand_in, cause
):
    name = f"\0{export}\0".encode()
    unknown.write_bytes(unknown.read_bytes().replace(name, name.upper()))
    library, source = rig.directory / "changed.so", f"long {export}(void) {{ {stand_in} }}"
    compile = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compile, input=source, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    move = Move(rig, a, b, unknown, before=lambda vm: await_reason(a, cause))
    write_unlogged(move.vm, NEW)
    assert move.finish().tracking == "comparing"


def test_a_domains_move_verifies_too(rig, unknown):
    cloud = Cloud(rig)
    alpha, beta = hosts = cloud.hosts("alpha", "beta")
    for host in hosts:
        host.replace_file(NATIVE, unknown)
    domain = start(cloud, alpha, "db1", KINDS["shared"])
    assert "not known to be safe" in await_verdict(alpha, "db1", "postcopy_only")["reason"]
    carried(domain, alpha, beta, "--postcopy")
    migration = alpha.agent.status("db1")
    assert (migration.tracking, migration.missed_blocks) == ("log", 0)
