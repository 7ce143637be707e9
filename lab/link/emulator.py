"""Runs pageferry-link between bare sockets, for its own tests and `./dev trial link`."""

import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from rig import PROGRAMS, network


class Loopback:
    """Where the sockets at one end of the link are. run() calls a function there."""

    listen = "127.0.0.1"

    def run(self, function, *arguments, **keys):
        return function(*arguments, **keys)


class OwnNetwork:
    """The same in a new network namespace, which lasts as long as this object."""

    listen = "0.0.0.0"

    def __init__(self):
        self._thread = ThreadPoolExecutor(1, initializer=network.enter_new)
        self.file = f"/proc/{os.getpid()}/task/{self.run(threading.get_native_id)}/ns/net"

    def run(self, function, *arguments, **keys):
        return self._thread.submit(function, *arguments, **keys).result()


class Ends:
    """The two ends of a proxy or, given the options of `packets`, of a link of packets."""

    def __init__(self, packets=None):
        self.packets = packets
        kind = Loopback if packets is None else OwnNetwork
        self.client, self.target = kind(), kind()


class Emulator:
    """A context manager. `targets` holds a class and a port at the target's end for each route.

    Clients reach them at `host` and `ports`.
    """

    def __init__(self, targets, ends, gbit=25, delay_us=200, flags=(), wrapper=()):
        command = [*wrapper, PROGRAMS / "pageferry-link"]
        command += [f"--gbit={gbit}", f"--delay-us={delay_us}", *flags]
        if ends.packets is None:
            command += [f"--route={name}:127.0.0.1:0:127.0.0.1:{to}" for name, to in targets]
        else:
            command += ["packets", f"--client={ends.client.file}", f"--target={ends.target.file}"]
            command += [
                f"--{name}-port={to}" for name, to in dict(targets).items() if name != "control"
            ]
            command += ends.packets
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        greeting = json.loads(self.process.stdout.readline())
        self.host = greeting.get("address", "127.0.0.1")
        self.ports = greeting.get("ports", [port for _, port in targets])

    def do(self, verb, **keys):
        print(json.dumps({"do": verb, **keys}), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.communicate(timeout=30)
        assert self.process.returncode == 0
