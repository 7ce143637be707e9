"""Records a real Nova's answers, from which the tests' stand-in makes its own."""

import json
from pathlib import Path
from typing import Any

from rig import wait_until

from .cloud import SLOW_S, Cloud, Guest

_FILE = Path(__file__).parents[2] / "tests/support/fleet/novas_answers.json"
_LOG_IN = """. ./openrc
openstack application credential create recorded-$RANDOM -f json |
  jq '{methods: ["application_credential"], application_credential: {id, secret}}' |
  jq '{auth: {identity: .}}' |
  curl -sS --json @- control:5000/v3/auth/tokens"""


def run(site: Cloud, guest: Guest) -> None:
    site.boot(guest, site.computes[0])
    answers = {"token": json.loads(site.control.run(_LOG_IN))}
    path, host = site.path_of(guest), site.host_of(guest)

    def await_move() -> None:
        wait_until(lambda: site.is_at_rest(guest), "the move's end", SLOW_S, every=0.5)

    def listed_as_running() -> Any:
        answer = site.nova(f"{path}/migrations")
        return any(move["status"] == "running" for move in answer["migrations"]) and answer

    def record_ending(name: str) -> None:
        query = f"migration_type=live-migration&limit=1&instance_uuid={path.split('/')[-1]}"
        answers[name] = site.nova(f"/os-migrations?{query}")

    answers["first page of servers"] = site.nova("/servers/detail?all_tenants=1&limit=1")
    answers["no such server"] = site.nova("/servers/00000000-0000-4000-8000-000000000000")
    answers["expired token"] = json.loads(
        site.control.run("curl -sS -H 'X-Auth-Token: old' control:8774/v2.1/servers")
    )
    answers["unknown version"] = site.nova("/servers", version="2.999")
    services = site.nova("/os-services?binary=nova-compute")["services"]
    others = [f"/os-services/{it['id']}" for it in services if it["host"] != host.name]
    for service in others:
        site.nova(service, {"status": "disabled", "disabled_reason": "a reason"}, "PUT")
    answers["services"] = site.nova("/os-services?binary=nova-compute")
    site.start_move(guest)
    await_move()
    record_ending("migration without a host")
    answers["actions"] = site.nova(f"{path}/os-instance-actions?limit=1")
    request = answers["actions"]["instanceActions"][0]["request_id"]
    answers["action without a host"] = site.nova(f"{path}/os-instance-actions/{request}")

    for service in others:
        site.nova(service, {"status": "enabled"}, "PUT")
    site.start_move(guest)
    answers["moving server"] = site.nova(path)
    order = {"os-migrateLive": {"host": None, "block_migration": "auto"}}
    answers["second request for a move"] = site.nova(f"{path}/action", order)
    answers["running migrations"] = wait_until(listed_as_running, "the move to run", SLOW_S)
    await_move()
    record_ending("completed migration")
    answers["server"] = site.nova(path)
    late = site.nova(f"{site.path_of_move(guest)}/action", {"force_complete": None})
    answers["late force-complete"] = late
    lines = (f"{json.dumps(name)}: {json.dumps(answer)}" for name, answer in answers.items())
    _FILE.write_text("{\n" + ",\n".join(lines) + "\n}\n")
