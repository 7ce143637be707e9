"""A reload fails if another process has what the agent would need to start again."""

import socket
import subprocess

from rig.host import write_toml


def reloads_with(host, changes):
    write_toml(host.config_file, host.config | changes)
    command = [host.agent, "--config", host.config_file, "--reload", str(host.process.pid)]
    return subprocess.run(command).returncode == 0


def test_a_reload_fails_while_another_program_has_a_new_port(b):
    for key in "link.urgent_port", "link.bulk_port":
        with socket.create_server((b.endpoint.address, 0)) as other:
            change = {key: other.getsockname()[1]}
            assert not reloads_with(b, change)
        assert reloads_with(b, change)
    urgent, bulk = b.endpoint.urgent_port, b.endpoint.bulk_port
    assert reloads_with(b, {"link.urgent_port": bulk, "link.bulk_port": urgent})


def test_a_reload_fails_while_another_agent_has_the_new_state_directory(a, b):
    change = {"state_dir": a.config["state_dir"]}
    assert not reloads_with(b, change)
    assert a.stop() == 0
    assert reloads_with(b, change)
