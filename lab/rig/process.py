"""Child processes that cannot outlive us."""

import json
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

# How long to wait for something that should happen. It only bounds a hang, so it is generous.
PATIENCE_S = 120

# The kernel sends the parent-death signal when the *thread* that forked ends. So all children are
# started by this one, which lasts as long as the interpreter.
_spawner = ThreadPoolExecutor(max_workers=1)


class RigError(Exception):
    """A part of the rig did not do what it was asked."""


def wait_until(condition, what, timeout=PATIENCE_S, every=0.005):
    """Polls `condition` until it returns something true, and returns that."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise RigError(f"waited {timeout} s for {what}")
        time.sleep(every)
    return result


class Process:
    """A child whose stderr is appended to the file `log`. Any thread may use it."""

    def __init__(self, command, log, **options):
        self.log = log
        with open(log, "ab") as stderr:
            options = {"stdin": subprocess.DEVNULL, "stdout": stderr, "stderr": stderr, **options}
            # Its own process group keeps Ctrl-C away from it, so we take things down in order.
            self._popen = _spawner.submit(
                subprocess.Popen,
                ["setpriv", "--pdeathsig", "KILL", *map(str, command)],
                process_group=0,
                **options,
            ).result()
        self.pid = self._popen.pid

    @property
    def alive(self):
        return self._popen.poll() is None

    def wait(self, timeout=PATIENCE_S):
        """Returns the exit code, or minus the signal."""
        return self._popen.wait(timeout)

    def signal(self, number):
        self._popen.send_signal(number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.wait(timeout=None)

    def failure(self, what):
        """Returns an error that ends with the child's last words."""
        tail = self.log.read_text(errors="replace").splitlines()[-10:]
        return RigError("\n  ".join([f"{self.log.stem} {what}", *tail]))


class JsonProcess(Process):
    """A child that reads and writes one JSON object on each line."""

    def __init__(self, command, log):
        super().__init__(command, log, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._sending = threading.Lock()

    def send(self, message):
        try:
            with self._sending:
                self._popen.stdin.write(json.dumps(message).encode() + b"\n")
                self._popen.stdin.flush()
        except BrokenPipeError:
            raise self.failure(f"has exited, and cannot take {message}") from None

    def receive(self):
        """Waits for the next message. Returns None once the child has exited."""
        line = self._popen.stdout.readline()
        return json.loads(line) if line.endswith(b"\n") else None
