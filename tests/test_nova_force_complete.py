"""The packaged order for Nova's instances, against a stand-in for Keystone and Nova."""

import os
import subprocess

import pytest
from fake_nova import SECRET, FakeNova


@pytest.fixture
def nova():
    with FakeNova() as nova:
        nova.instance = nova.add_server("instance-1", "alpha")
        nova.migrations[nova.instance] = [dict(id=6, status="queued"), dict(id=7, status="running")]
        yield nova


def order(rig, nova, suffix="", **changes):
    variables = os.environ | {
        "PAGEFERRY_NOVA_CREDENTIAL": nova.credential(rig.directory, **changes)
    }
    command = [rig.programs / "nova-force-complete", nova.instance + suffix]
    return subprocess.run(command, env=variables, capture_output=True, text=True)


@pytest.mark.parametrize("suffix", ["", "/v3", "/v3/"])
def test_it_orders_the_running_migration(rig, nova, suffix):
    done = order(rig, nova, auth_url=nova.url + suffix)
    assert (done.returncode, done.stdout, done.stderr) == (0, "", "")
    action = f"/east/servers/{nova.instance}/migrations/7/action"
    assert nova.changes == [(action, {"force_complete": None})]


@pytest.mark.parametrize(
    "spoilt, changes, reason",
    [
        ({}, {"suffix": "/../x"}, "usage"),
        ({}, {"secret": None}, "auth_url, id and secret"),
        ({}, {"auth_url": "keystone:5000"}, "a URL"),
        ({}, {"auth_url": "http://127.0.0.1:99999999999999"}, "no URL"),
        ({}, {"region": None}, "Set region or interface"),
        ({}, {"id": "another"}, "who?"),
        ({"tokens": (201, [1])}, {}, "Set region or interface"),
        ({"GET": (403, {"forbidden": {"message": "by policy"}})}, {}, "403 by policy"),
        ({"GET": (502, b"<html>")}, {}, "502 Bad Gateway"),
        ({"GET": (200, b"<html>")}, {}, "not JSON"),
        ({"GET": (200, {"migrations": []})}, {}, "no running migration"),
        ({"action": (409, {"conflict": {"message": "too late"}})}, {}, "too late"),
    ],
)
def test_a_failure_says_why(rig, nova, spoilt, changes, reason):
    nova.spoilt = spoilt
    done = order(rig, nova, **changes)
    assert done.returncode == 1 and reason in done.stderr
    assert nova.token not in done.stderr and SECRET not in done.stderr
    assert not nova.changes
