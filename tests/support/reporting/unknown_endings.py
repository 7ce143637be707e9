"""What test_unknown_endings.py shares with other tests."""

import shutil
import uuid


def reboot(rig, host, *vmms):
    """Leaves the host's disk, and nothing else. The caller starts its agent."""
    host.kill(), host.kill_keepers()
    for vmm in vmms:
        vmm.process.kill()
        vmm.process.wait()
    shutil.rmtree(f"{host.config['local.vmm_socket']}.shown")
    (boot_id := rig.directory / f"{host.name}.boot_id").write_text(str(uuid.uuid4()))
    host.config["fleet.boot_id_file"] = boot_id


def assert_knows_nothing(host, move):
    watch = host.cli("status", "--watch", move.id)
    assert watch.returncode == 15 and "holds nothing" in watch.stdout
    assert [(one.outcome, one.waiting_for) for one in host.migrations()] == [("unknown", "")]
