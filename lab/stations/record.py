"""How a station's record gets off its machine.

A station appends to a file for each of its boots, and posts what the recorder lacks of those. Each
entry has `event`, and `at` on that boot's monotonic clock. One that happened at some moment before
that also has `since`. Entries named "clock" tie that clock to the recorder's.
"""

import contextlib
import http.client
import http.server
import json
import re
import threading
import time
from pathlib import Path
from typing import Any

PORT = 7500
_POST_BYTES = 1 << 20
_LAST_POSTS_S = 5


def boots_of(name: str, spool: Path) -> list[Path]:
    """The files of a station's boots, oldest first."""
    return sorted(spool.glob(f"{name}.*.jsonl"))


def read(file: Path) -> list[dict[str, Any]]:
    """A line that was cut short is left out."""
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]]


class Record:
    """The record of one boot of the station `name`. Any thread may use it."""

    def __init__(self, name: str, spool: Path, recorder: str) -> None:
        self.name, self._spool, self._recorder = name, spool, recorder
        self.earlier = boots_of(name, spool)
        self.boot = len(self.earlier) + 1
        self._path = spool / f"{name}.{self.boot:04}.jsonl"
        self._file = open(self._path, "ab", buffering=0)
        self._born = time.monotonic()
        self._stored: dict[str, int] = {}
        self._births: dict[str, float] = {}
        threading.Thread(target=self._keep_posting, daemon=True).start()

    def note(self, event: str, **details: Any) -> None:
        entry = {"event": event, "at": time.monotonic(), "wall": time.time(), **details}
        self._file.write(json.dumps(entry).encode() + b"\n")

    def has_booted_since(self, station: str, moment: float) -> bool:
        """Whether that station is known to have, as its machine's BMC would tell an operator."""
        # A birth is heard of late by the network's delay, and is then told late again.
        return self._births.get(station, moment) > moment + 2

    def close(self) -> None:
        """Closes the run, and waits until the recorder has what all stations noted until then."""
        self.note("closed")
        time.sleep(_LAST_POSTS_S)
        size = self._path.stat().st_size
        while self._stored.get(self._path.name, 0) < size:
            time.sleep(0.05)

    def _keep_posting(self) -> None:
        while True:
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                for file in self.earlier:
                    while self._stored.get(file.name, -1) < file.stat().st_size:
                        self._post(file)
                self._post(self._path)
            time.sleep(0.5)

    def _post(self, file: Path) -> None:
        offset = self._stored.get(file.name, 0)
        with open(file, "rb") as lines:
            lines.seek(offset)
            news = lines.read(_POST_BYTES)
        with contextlib.closing(http.client.HTTPConnection(self._recorder, PORT, 2)) as server:
            server.connect()
            sent = time.monotonic()
            headers = {"offset": str(offset), "age": str(sent - self._born)}
            server.request("POST", f"/{file.name}", news, headers)
            answer = json.load(server.getresponse())
        heard = time.monotonic()
        self._stored[file.name] = answer["stored"]
        self._births = {name: heard - age for name, age in answer["ages"].items()}
        self.note("clock", since=sent, recorder=answer["time"])


def serve(address: str, folder: Path) -> None:
    """Stores what stations post, for ever. It answers with its time, and each station's age."""
    folder.mkdir(parents=True, exist_ok=True)
    births: dict[str, float] = {}
    lock = threading.Lock()

    class Handler(http.server.BaseHTTPRequestHandler):
        timeout = 10

        def do_POST(self) -> None:
            now = time.monotonic()
            if not (name := re.fullmatch(r"/(([\w-]+)\.\d+\.jsonl)", self.path)):
                return self.send_error(404)
            news = self.rfile.read(int(self.headers["content-length"]))
            with lock, open(folder / name[1], "ab") as file:
                if file.tell() == int(self.headers["offset"]):
                    file.write(news)
                # A post that was held up would make its station look younger than it is.
                birth = now - float(self.headers["age"])
                births[name[1]] = min(birth, births.get(name[1], birth))
                ages = {boot.split(".")[0]: now - at for boot, at in sorted(births.items())}
                answer = {"stored": file.tell(), "time": now, "ages": ages}
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        def log_message(self, *_: Any) -> None:
            pass

    http.server.ThreadingHTTPServer.request_queue_size = 128
    http.server.ThreadingHTTPServer((address, PORT), Handler).serve_forever()
