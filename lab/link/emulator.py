"""Runs pageferry-link for this folder's tests and measurements."""

import json
import os
import subprocess
from pathlib import Path

BINARY = os.environ.get("PAGEFERRY_LINK") or str(
    Path(__file__).resolve().parents[2] / "build/release/bin/pageferry-link"
)


class Emulator:
    """A context manager. `targets` holds a class and a port on loopback for each route."""

    def __init__(self, targets, gbit=25, delay_us=200, flags=()):
        command = [BINARY, f"--gbit={gbit}", f"--delay-us={delay_us}", *flags]
        command += [f"--route={name}:127.0.0.1:0:127.0.0.1:{to}" for name, to in targets]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        self.ports = json.loads(self.process.stdout.readline())["ports"]

    def do(self, verb, **keys):
        print(json.dumps({"do": verb, **keys}), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.communicate(timeout=30)
        assert self.process.returncode == 0
