"""`systemctl reload pageferry-agent` succeeds only if the agent has taken its files up."""

import re
import subprocess

import pytest
from rig import wait_until
from rig.host import write_toml
from support import REFUSED, ROOT, TAKEN

UNIT = ROOT / "packaging/systemd/pageferry-agent.service"


def reloads(host):
    """Runs the unit's commands, as systemd does."""
    ours = {
        "/usr/sbin/pageferry-agent": host.agent,
        "/etc/pageferry/agent.toml": host.config_file,
        "$MAINPID": str(host.process.pid),
    }
    lines = re.findall("^ExecReload=(.*)", UNIT.read_text(), re.MULTILINE)
    commands = ([ours.get(word, word) for word in line.split()] for line in lines)
    return all(subprocess.run(command).returncode == 0 for command in commands)


@pytest.mark.heavy
def test_a_reload_fails_if_the_agent_keeps_its_old_certificates(rig, a):
    for name, verdict in ("a.example.com", REFUSED), ("a", TAKEN):
        write_toml(a.config_file, a.config | rig.authority("new").issue("host", name))
        succeeded = reloads(a)
        wait_until(lambda: verdict in a.log.read_text(), "the agent's verdict")
        assert succeeded == (verdict == TAKEN)
