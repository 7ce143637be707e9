"""The edits of docs/openstack.md, on files that an upgrade has kept from before it had its keys."""

import subprocess

import pytest
import tomllib
from support import ROOT


def after_the_guide(folder, name, text):
    (folder / name).write_text(text)
    guide = (ROOT / "docs/openstack.md").read_text().splitlines()
    edits = [
        line for line in guide if line.startswith(("sed ", "grep ")) and line.endswith(f"/{name}")
    ]
    assert edits
    script = "\n".join(edits).replace(f"/etc/pageferry/{name}", name)
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True)
    return tomllib.loads((folder / name).read_text())


@pytest.mark.parametrize(
    "name, table, key",
    [("agent.toml", "libvirt", "manager"), ("planner.toml", "nova", "credential")],
)
def test_the_guide_sets_a_key_that_the_file_does_not_mention(tmp_path, name, table, key):
    lines = (ROOT / "packaging/config" / name).read_text().splitlines(keepends=True)
    older = [line for line in lines if not line.startswith(f"#{key} ")]
    for kept in (lines, older, [line for line in older if not line.startswith(f"[{table}]")]):
        edited = after_the_guide(tmp_path, name, "".join(kept))
        assert key in edited[table]
        assert after_the_guide(tmp_path, name, (tmp_path / name).read_text()) == edited
