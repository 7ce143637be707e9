"""What test_handover.py shares with other tests."""

import os
import shutil
import stat


def put_back(disk, old_copy):
    shutil.rmtree(disk)
    shutil.copytree(old_copy, disk)


def empty(disk, _):
    shutil.rmtree(disk)


def damage(disk, _):
    records = list(disk.glob("*.migration"))
    assert records
    for record in records:
        content = record.read_bytes()
        record.write_bytes(content[:30] + bytes(byte ^ 1 for byte in content[30:]))


def fill(disk, _):
    """Leaves the records as they are, and makes every later write end in ENOSPC."""
    draft = disk / "migration.draft"
    draft.unlink(missing_ok=True)
    os.mknod(draft, stat.S_IFCHR | 0o600, os.stat("/dev/full").st_rdev)


def return_with(mishap, host, old_copy):
    host.kill()
    mishap(host.config["state_dir"], old_copy)
    host.start()


def copy_disk(host):
    return shutil.copytree(host.config["state_dir"], host.directory / "old-disk")


DISKS = {"old": put_back, "empty": empty, "damaged": damage, "full": fill}
