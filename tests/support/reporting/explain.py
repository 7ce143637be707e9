"""What test_explain.py shares with other tests."""

import json

from rig import wait_until


def explain(host, migration_id, *flags):
    result = host.cli("explain", migration_id, "--json", *flags)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def debrief_of(host, migration_id):
    """How it went, once it is over."""

    def report():
        return host.api.call("GetReport", id_or_vm=migration_id)

    wait_until(lambda: not report().debrief_is_pending, "the debrief to be over")
    return report().recording.debrief
