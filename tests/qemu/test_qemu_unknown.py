"""A vendor's QEMU has its dirty log tried first, and then checked by every move until trusted."""

import json
import re
import subprocess

import pytest
from libvirt import NATIVE, Cloud
from rig import wait_until
from support.libvirt import kinds
from support.qemu.builds import changed_qemu
from support.qemu.log import NEW, Move, write_unlogged

pytestmark = pytest.mark.heavy


@pytest.fixture
def vendors(rig):
    return changed_qemu(rig, "Debian 1:", "Vendor 1:")


def await_reason(host, text):
    wait_until(lambda: text in host.cli("list", "--vms").stdout, text, every=0.05)


def test_its_move_verifies_unasked(rig, a, b, vendors):
    move = Move(rig, a, b, vendors, before=lambda vm: await_reason(a, "not known to be safe"))
    write_unlogged(move.vm, NEW)
    migration = move.finish()
    assert (migration.tracking, migration.missed_blocks) == ("log", 1)


def test_an_agent_that_does_not_verify_gets_no_log(rig, a, b, vendors):
    """This one hears no facts, and so acts as that of the last release would."""
    a.vmm_socket.with_name(f"{a.vmm_socket.name}.facts").unlink()
    move = Move(rig, a, b, vendors)
    write_unlogged(move.vm, NEW)
    assert move.finish().tracking == "comparing"


@pytest.mark.parametrize(
    "export, stand_in, cause",
    [
        ("qemu_ram_get_offset", "return 64 * 4096;", "unknown layout"),
        ("address_space_unmap", "return 0;", "unknown layout"),
        ("memory_global_dirty_log_start", "__builtin_trap();", "died of signal"),
    ],
)
def test_a_log_that_fails_its_trial_is_not_used_and_harms_no_vm(
    rig, a, b, vendors, monkeypatch, export, stand_in, cause
):
    name = f"\0{export}\0".encode()
    vendors.write_bytes(vendors.read_bytes().replace(name, name.upper()))
    library, source = rig.directory / "changed.so", f"long {export}(void) {{ {stand_in} }}"
    compile = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compile, input=source, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    move = Move(rig, a, b, vendors, before=lambda vm: await_reason(a, cause))
    write_unlogged(move.vm, NEW)
    assert move.finish().tracking == "comparing"


def test_a_domain_moves_at_each_step_of_trust(rig, vendors):
    cloud = Cloud(rig)
    alpha, beta = hosts = kinds.with_default_settings(cloud)
    for host in hosts:
        host.replace_file(NATIVE, vendors)
    domain = kinds.start(cloud, alpha, "db1", kinds.Kind(""))
    verdict = kinds.await_verdict(alpha, "db1", "postcopy_only")

    def carried(source, destination, *flags):
        (move := kinds.moving(domain, source, destination, *flags)).succeed()
        assert move.by_pageferry().tracking == "log"
        kinds.assert_is_whole(domain, destination)
        return json.loads(source.agent.cli("status", "db1", "--json").stdout).get("missed_blocks")

    (move := kinds.moving(domain, alpha, beta)).succeed()
    assert "not known to be safe" in move.why_native()
    assert int(carried(beta, alpha, "--postcopy")) == 0

    build = re.search('"(.*)"', verdict["remedy"])[1]
    text = f"\ufeff# Tried in May.\r\n  QEMU emulator version {build} \r\n"
    (alpha.folder / "etc/pageferry/trusted-qemu-builds").write_text(text)
    assert carried(alpha, beta) is None
