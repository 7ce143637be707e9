"""The edits of docs/openstack.md, on files that an upgrade has kept from before it had its keys."""

import subprocess

import pytest
import tomllib
from support import ROOT
from support.known import known_issue, the_known_issue


def after_the_guide(folder, name, text):
    (folder / name).write_text(text)
    guide = (ROOT / "docs/openstack.md").read_text().splitlines()
    edits = [line for line in guide if line.startswith("sed ") and line.endswith(f"/{name}")]
    assert edits
    script = "\n".join(edits).replace("/etc/pageferry/", "")
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True)
    return tomllib.loads((folder / name).read_text())


@known_issue("the guide only uncomments a line")
@pytest.mark.parametrize(
    "name, table, key",
    [("agent.toml", "libvirt", "manager"), ("planner.toml", "nova", "credential")],
)
def test_the_guide_sets_a_key_that_the_file_does_not_mention(tmp_path, name, table, key):
    lines = (ROOT / "packaging/config" / name).read_text().splitlines(keepends=True)
    assert key in after_the_guide(tmp_path, name, "".join(lines))[table]
    older = "".join(line for line in lines if not line.startswith(f"#{key} "))
    with the_known_issue():
        assert key in after_the_guide(tmp_path, name, older)[table]
