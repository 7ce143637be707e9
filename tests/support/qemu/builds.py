"""Copies of this machine's QEMU that pass for other builds."""

import shutil
from pathlib import Path

from qemu.versions import QEMU


def qemu_without(rig, export):
    """A copy of this machine's, in which that name is misspelt."""
    return changed_qemu(rig, f"\0{export}\0", f"\0{export.upper()}\0")


def changed_qemu(rig, old, new):
    for folder in ("lib", "share"):
        (rig.directory / folder).symlink_to(f"/usr/{folder}")
    (copy := rig.directory / "bin" / QEMU).parent.mkdir()
    program = Path(shutil.which(QEMU)).read_bytes()
    copy.write_bytes(program.replace(old.encode(), new.encode()))
    copy.chmod(0o755)
    return copy
