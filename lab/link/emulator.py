"""Runs pageferry-link with any routes, for its own tests and `./dev trial link`."""

import json
import subprocess

from rig import PROGRAMS


class Emulator:
    """A context manager. `targets` holds a class and a port on loopback for each route."""

    def __init__(self, targets, gbit=25, delay_us=200, flags=()):
        command = [PROGRAMS / "pageferry-link", f"--gbit={gbit}", f"--delay-us={delay_us}", *flags]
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
