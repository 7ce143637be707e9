"""`pageferry check` tries the host's QEMU, and says of it what a VM would then find."""

import json
import subprocess

import pytest
import suites
from qemu.versions import QEMU
from support.qemu.builds import changed_qemu, qemu_without

pytestmark = pytest.mark.heavy

SMALL_VM = "-m 16M -nodefaults -display none -machine memory-backend=ram"
SMALL_VM += " -object memory-backend-memfd,id=ram,size=16M,share=on"
# Debian 13's libvirt comes with a qemu.conf, so `check` would judge this machine's libvirt too.
WITHOUT_LIBVIRT = (
    "unshare",
    "--mount",
    "sh",
    "-c",
    'mount -t tmpfs none /etc/libvirt; exec "$@"',
    "-",
)


@pytest.fixture
def check(a, monkeypatch):
    """Returns the finding on a QEMU, and the last line of the text."""

    def cli(*options):
        command = a.cli_command("check", *options, "--config", a.config_file)
        return subprocess.run([*WITHOUT_LIBVIRT, *command], capture_output=True, text=True)

    def run(program):
        monkeypatch.setenv("PAGEFERRY_QEMU", str(program))
        checks = json.loads(cli("--json").stdout)["checks"]
        (finding,) = (check for check in checks if check["name"] == "QEMU")
        text = cli()
        assert text.returncode == (finding["level"] == "problem")
        assert not a.vms() and not a.migrations()
        return finding["level"], finding["detail"], text.stdout.splitlines()[-1]

    return run


def test_a_qemu_that_works(check, qemu):
    level, detail, verdict = check(qemu)
    assert (level, verdict) == ("ok", "No problem found on this host.")
    assert f"{qemu} is QEMU " in detail


def test_one_that_no_vm_can_attach_with(rig, a, check):
    program = qemu_without(rig, "qmp_commands")
    level, detail, verdict = check(program)
    assert (level, verdict) == ("problem", "This host is not ready.")
    assert "does not export qmp_commands" in detail
    refused = a.cli("run", "--name", "db1", "--", program, *SMALL_VM.split())
    assert refused.returncode == 5 and "does not export qmp_commands" in refused.stderr


def test_one_without_a_dirty_log(rig, check):
    level, detail, verdict = check(qemu_without(rig, "memory_global_after_dirty_log_sync"))
    assert level == "warning" and "need postcopy" in detail and "does not export" in detail
    assert verdict == "No problem found on this host, but not every move of a QEMU VM will work."


@pytest.mark.parametrize(
    "old, new", [("Debian 1:", "Vendor 1:"), (f"+deb{suites.OWN.number}", "ubuntu")]
)
def test_the_log_of_a_vendors_build_is_not_believed(rig, check, old, new):
    level, detail, _ = check(changed_qemu(rig, old, new))
    assert level == "warning" and new in detail and "not known to be safe" in detail
    assert "has passed its trial" in detail


def test_one_that_is_missing_or_is_a_script(rig, check):
    script = rig.directory / "qemu"
    assert check(script)[:1] == ("problem",) and "No such file" in check(script)[1]
    script.write_text(f'#!/bin/sh\nexec {QEMU} "$@"\n')
    script.chmod(0o755)
    assert check(script)[0] == "problem"
