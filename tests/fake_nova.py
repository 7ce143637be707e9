"""As much of Keystone and Nova as pageferry calls, on loopback."""

import contextlib
import json
import re
import threading
import uuid
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qsl, urlsplit

SECRET = 'a "secret" $(x)'
HOST, TASK = "OS-EXT-SRV-ATTR:host", "OS-EXT-STS:task_state"
DOMAIN = "OS-EXT-SRV-ATTR:instance_name"


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        nova, url = self.server.nova, urlsplit(self.path)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = json.loads(body) if body else dict(parse_qsl(url.query))
        status, answer = nova.answer(self.command, url.path, body, self.headers["X-Auth-Token"])
        self.send_response(status)
        self.send_header("X-Subject-Token", nova.token)
        self.end_headers()
        self.wfile.write(answer if isinstance(answer, bytes) else json.dumps(answer).encode())

    do_GET = do_PUT = do_POST

    def log_message(self, *_):
        pass


class FakeNova(contextlib.AbstractContextManager):
    """`spoilt` has answers that take the place of its own, by a pattern for "METHOD PATH".

    A move that it is asked for goes on until the test ends it.
    """

    def __init__(self):
        self.services, self.servers, self.migrations, self.spoilt = {}, {}, {}, {}
        self.changes, self.token, self._why_not = [], "token-7c1", {}
        self.rules = None
        self._server = HTTPServer(("127.0.0.1", 0), _Handler)
        self._server.nova, self.url = self, f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=[0.01], daemon=True).start()

    def __exit__(self, *_):
        self._server.shutdown()
        self._server.server_close()

    def credential(self, folder, **changes):
        """Writes one as an editor on Windows would, and returns its file."""
        fields = dict(auth_url=self.url, id="an-id", secret=SECRET, region="east") | changes
        file = folder / "nova.json"
        file.write_text(json.dumps(fields, indent=1), encoding="utf-8-sig", newline="\r\n")
        return file

    def add_host(self, name, **fields):
        self.services[name] = (
            dict(id=f"of-{name}", host=name, status="enabled", state="up") | fields
        )

    def add_server(self, domain, host):
        its_id = str(uuid.uuid4())
        self.servers[its_id] = {"id": its_id, "status": "ACTIVE", "OS-EXT-STS:power_state": 1}
        self.servers[its_id] |= {DOMAIN: domain, HOST: host, TASK: None}
        self.migrations[its_id] = []
        return its_id

    def moving(self):
        return [its_id for its_id, server in self.servers.items() if server[TASK]]

    def end_move(self, its_id, at, why_not=None):
        self._why_not[its_id], self.migrations[its_id] = why_not, []
        self.servers[its_id] |= {"status": "ACTIVE", HOST: at, TASK: None}

    def answer(self, method, path, body, token):
        for pattern, answer in dict(self.spoilt).items():
            if re.search(pattern, f"{method} {path}"):
                return answer
        if path == "/v3/auth/tokens":
            return self._log_in(body["auth"]["identity"]["application_credential"])
        if token != self.token:
            return 401, {"error": {"message": "The request you have made requires authentication"}}
        if method != "GET":
            self.changes.append((path, body))
        match method, *path.split("/")[1:]:
            case "GET", "east", "os-services":
                hosts = [body["host"]] if "host" in body else list(self.services)
                return 200, {"services": [self.services[host] for host in hosts]}
            case "PUT", "east", "os-services", service:
                self.services[service.removeprefix("of-")] |= {"disabled_reason": None} | body
                return 200, {}
            case "GET", "east", "servers", "detail" if body["all_tenants"]:
                servers = list(self.servers.values())
                return 200, {"servers": [it for it in servers if it[HOST] == body["host"]]}
            case _, "east", "servers", its_id, *rest if its_id in self.servers:
                return self._answer_for_server(its_id, rest, body)
        return 404, {"itemNotFound": {"message": "It could not be found"}}

    def _log_in(self, credential):
        if credential != dict(id="an-id", secret=SECRET):
            return 401, {"error": {"message": "who?"}}
        places = [("public", "east", "x"), ("internal", "west", "y"), ("internal", "east", "east/")]
        endpoints = [dict(interface=a, region=b, url=f"{self.url}/{c}") for a, b, c in places]
        token = dict(catalog=[{"type": "compute", "endpoints": endpoints}])
        return 201, {"token": token | {"application_credential": {"access_rules": self.rules}}}

    def _answer_for_server(self, its_id, path, body):
        server = self.servers[its_id]
        match path:
            case []:
                return 200, {"server": server}
            case ["action"] if body["os-migrateLive"] == dict(host=None, block_migration="auto"):
                self.migrations[its_id] = [
                    dict(id=7, status="running", source_compute=server[HOST])
                ]
                server |= {"status": "MIGRATING", TASK: "migrating"}
                return 202, b""
            case ["migrations"]:
                return 200, {"migrations": self.migrations[its_id]}
            case ["migrations", _, "action"]:
                return 202, b""
            case ["os-instance-actions"]:
                return 200, {"instanceActions": [dict(action="live-migration", request_id="req-1")]}
            case ["os-instance-actions", "req-1"]:
                events = [dict(details=None), dict(details=self._why_not.get(its_id))]
                return 200, {"instanceAction": {"events": events}}
        return 400, {"badRequest": {"message": "Invalid input"}}
