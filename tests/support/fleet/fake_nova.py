"""As much of Keystone and Nova as a planner calls, on loopback.

Each answer is one that `./dev demo nova --record` had from OpenStack Zed, with other names in it.
"""

import contextlib
import copy
import itertools
import json
import re
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

SECRET = 'a "secret" $(x)'
HOST, TASK = "OS-EXT-SRV-ATTR:host", "OS-EXT-STS:task_state"
DOMAIN = "OS-EXT-SRV-ATTR:instance_name"
_RECORDED = json.loads(Path(__file__).with_name("novas_answers.json").read_text())


def recorded(name):
    return copy.deepcopy(_RECORDED[name])


def _like(model, **changes):
    assert changes.keys() <= model.keys(), "a real Nova has no such field"
    return model | changes


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        nova, url = self.server.nova, urlsplit(self.path)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = json.loads(body) if body else dict(parse_qsl(url.query))
        nova.delay(url.path)
        with nova.lock:
            status, answer = nova.answer(self.command, unquote(url.path), body, self.headers)
            text = answer if isinstance(answer, bytes) else json.dumps(answer).encode()
        with contextlib.suppress(ConnectionError):  # The planner may have been killed.
            self.send_response(status)
            self.send_header("X-Subject-Token", nova.token)
            self.end_headers()
            self.wfile.write(text)

    do_GET = do_PUT = do_POST

    def log_message(self, *_):
        pass


class FakeNova(contextlib.AbstractContextManager):
    """`spoilt` has answers that take the place of its own, by a pattern for "METHOD PATH".

    A server group's id begins with its policy and a colon.
    The cell's database is down for each call for which `is_cell_down(path, query)` is true.
    Each call first waits for `delay(path)`, which holds up no other.
    A move that it is asked for goes on until the test ends it. Each page of servers has only one.
    """

    def __init__(self):
        self.services, self.servers, self.migrations, self.spoilt = {}, {}, [], {}
        self.changes, self.token, self.rules = [], "token-7c1", None
        self.lockers, self._locks = {}, []
        self.is_cell_down = lambda path, query: False
        self.delay = lambda path: None
        self.lock, self._beats = threading.RLock(), itertools.count()
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), _Handler)
        self._server.nova, self.url = self, f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=[0.01], daemon=True).start()

    def __exit__(self, *_):
        self._server.shutdown()
        self._server.server_close()

    def credential(self, folder, **changes):
        """Writes one as an editor on Windows would, and returns its file."""
        fields = dict(auth_url=f"{self.url}/v3/", id="an-id", secret=SECRET, region="RegionOne")
        file = folder / "nova.json"
        file.write_text(json.dumps(fields | changes, indent=1), "utf-8-sig", newline="\r\n")
        return file

    def add_host(self, name):
        enabled = next(it for it in recorded("services")["services"] if it["status"] == "enabled")
        self.services[name] = _like(enabled, id=f"of-{name}", host=name)

    def add_server(self, domain, host, **changes):
        its_id = str(uuid.uuid4())
        fields = {"id": its_id, DOMAIN: domain, HOST: host} | changes
        self.servers[its_id] = _like(recorded("server")["server"], **fields)
        return its_id

    def lock_server(self, its_id, by):
        """`by` is "owner" or "admin"."""
        self.lockers[its_id] = by
        self._locks.insert(0, (its_id, "lock"))
        self.servers[its_id] |= dict(locked=True)

    def moving(self):
        return [its_id for its_id, server in self.servers.items() if server[TASK]]

    def start_move(self, its_id):
        with self.lock:
            server, model = self.servers[its_id], recorded("moving server")["server"]
            server |= {"status": model["status"], TASK: model[TASK]}
            fields = dict(id=len(self.migrations) + 7, instance_uuid=its_id, status="running")
            fields |= dict(source_compute=server[HOST], dest_compute=None)
            (model,) = recorded("completed migration")["migrations"]
            self.migrations.insert(0, _like(model, **fields))

    def end_move(self, its_id, at=None):
        """Without `at`, Nova has found no host."""
        with self.lock:
            name = "completed migration" if at else "migration without a host"
            (model,) = recorded(name)["migrations"]
            move = next(it for it in self.migrations if it["instance_uuid"] == its_id)
            move |= dict(status=model["status"], dest_compute=at or model["dest_compute"])
            server = self.servers[its_id]
            server |= {"status": "ACTIVE", HOST: at or server[HOST], TASK: None}

    def answer(self, method, path, body, headers):
        for pattern, answer in dict(self.spoilt).items():
            if re.search(pattern, f"{method} {path}"):
                return answer() if callable(answer) else answer
        if path == "/v3/auth/tokens":
            return self._log_in(body["auth"]["identity"]["application_credential"])
        if headers["X-Auth-Token"] != self.token:
            return 401, recorded("expired token")
        assert headers["X-OpenStack-Nova-API-Version"] == "2.84", "that of the recording"
        if self.is_cell_down(path, body):
            return self._answer_without_cell(path)
        if method != "GET":
            self.changes.append((path, body))
        match method, *path.split("/")[1:]:
            case "GET", "v2.1", "os-services":
                beat = dict(updated_at=f"2026-01-01T00:00:00.{next(self._beats):06}")
                hosts = [body["host"]] if "host" in body else list(self.services)
                return 200, {"services": [_like(self.services[host], **beat) for host in hosts]}
            case "PUT", "v2.1", "os-services", service:
                self.services[service.removeprefix("of-")] |= {"disabled_reason": None} | body
                return 200, {}
            case "GET", "v2.1", "os-migrations":
                return 200, {"migrations": self._migrations_with(**body)}
            case "GET", "v2.1", "os-server-groups", group:
                members = [key for key, it in self.servers.items() if group in it["server_groups"]]
                fields = dict(id=group, policy=group.partition(":")[0], members=members)
                return 200, {"server_group": fields}
            case "GET", "v2.1", "servers", "detail":
                return 200, self._page_of_servers(**body)
            case _, "v2.1", "servers", its_id, *rest if its_id in self.servers:
                return self._answer_for_server(its_id, rest, body)
        return 404, recorded("no such server")

    def _answer_without_cell(self, path):
        match path.split("/")[2:]:
            case ["os-services"]:
                unknown = dict(binary="nova-compute", status="UNKNOWN")
                return 200, {"services": [unknown | dict(host=host) for host in self.services]}
            case ["os-migrations"]:
                return 200, {"migrations": []}
            case ["servers", "detail"]:
                return 200, {"servers": []}
        return 500, {"computeFault": {"message": "Unexpected API Error."}}

    def _log_in(self, credential):
        if credential != dict(id="an-id", secret=SECRET):
            return 401, recorded("expired token")
        # Every other service and endpoint leads nowhere.
        text = json.dumps(recorded("token")).replace("http://control:", "nowhere:")
        token = json.loads(text)["token"]
        (nova,) = (service for service in token["catalog"] if service["type"] == "compute")
        (internal,) = (it for it in nova["endpoints"] if it["interface"] == "internal")
        nova["endpoints"].append(internal | dict(region="west", region_id="west"))
        internal["url"] = f"{self.url}/v2.1/"
        if self.rules:
            token["application_credential"]["access_rules"] = self.rules
        return 201, {"token": token}

    def _migrations_with(self, limit, host=None, **fields):
        found = [it for it in self.migrations if fields.items() <= it.items()]
        found = [it for it in found if host in (None, it["source_compute"], it["dest_compute"])]
        return found[: int(limit)]

    def _page_of_servers(self, all_tenants, host, marker=None, soft_deleted=None, locked_by=None):
        ids = list(self.servers)
        later = [self.servers[it] for it in ids[ids.index(marker) + 1 if marker else 0 :]]
        later = [it for it in later if soft_deleted or it["status"] != "SOFT_DELETED"]
        later = [it for it in later if not locked_by or self.lockers.get(it["id"]) == locked_by]
        page = [server for server in later if server[HOST] == host][:1]
        return _like(recorded("first page of servers"), servers=page) if page else {"servers": []}

    def _answer_for_server(self, its_id, path, body):
        server = self.servers[its_id]
        running = self._migrations_with(1, instance_uuid=its_id, status="running")
        match path:
            case []:
                return 200, {"server": server}
            case ["action"] if "lock" in body:
                self.lock_server(its_id, by="admin")
                server |= body["lock"]
                return 202, b""
            case ["action"] if "unlock" in body:
                self.lockers.pop(its_id, None)
                self._locks.insert(0, (its_id, "unlock"))
                server |= dict(locked=False, locked_reason=None)
                return 202, b""
            case ["action"] if server[TASK]:
                return 409, recorded("second request for a move")
            case ["action"] if body["os-migrateLive"] == dict(host=None, block_migration="auto"):
                self.start_move(its_id)
                return 202, b""
            case ["migrations"]:
                (model,) = recorded("running migrations")["migrations"]
                fields = [dict(id=it["id"], source_compute=it["source_compute"]) for it in running]
                return 200, {"migrations": [_like(model, **each) for each in fields]}
            case ["migrations", _, "action"]:
                return 202, b""
            case ["os-instance-actions"]:
                others = recorded("actions")["instanceActions"]
                locks = [_like(others[0], action=it) for of, it in self._locks if of == its_id]
                return 200, {"instanceActions": locks + others}
            case ["os-instance-actions", _]:
                return 200, recorded("action without a host")
        return 400, {"badRequest": {"message": "Invalid input"}}
