"""The stand-in VMMs of one host, whether we boot them or its agent launches them."""

import contextlib
import json
import os
import queue
import shlex
import signal
import socket
import struct
import threading
from pathlib import Path

from rig import wait_until
from rig.process import PATIENCE_S, Process
from rig.units import parse_size

WORKLOAD = dict(name="queries", vcpus=2, record="4KiB", write_fraction=0.5)


class Vmm:
    """One guest, known by its control socket. It exits when that is closed."""

    def __init__(self, connection, note):
        credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        self.pid = struct.unpack("3i", credentials)[0]
        words = Path(f"/proc/{self.pid}/cmdline").read_text().split("\0")
        self.name, self._booted = words[words.index("--name") + 1], "--regions" in words
        # It has memory that the VM cannot do without from when it runs it until it has moved.
        self.is_needed, self.latest = False, None
        self._connection, self._note, self._answers = connection, note, queue.SimpleQueue()
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self):
        with contextlib.suppress(OSError):
            for event in map(json.loads, self._connection.makefile()):
                what = event.get("ending", event["event"])
                if what in ("ok", "report", "error"):
                    self._answers.put(event)
                    continue
                self.is_needed |= what == "resumed" or (what == "ready" and self._booted)
                self.is_needed &= what not in ("moved", "discarded")
                self._note(what, vm=self.name, at_ns=event["at_ns"], runs=event.get("runs"))
                self.latest = what
        self.is_needed = False
        self._answers.put({"event": "error", "message": "it has exited"})

    def tell(self, **command):
        """Returns the answer, once the command has been obeyed."""
        self._connection.sendall(json.dumps(command).encode() + b"\n")
        return self._answers.get(timeout=PATIENCE_S)

    def verify(self):
        return self.tell(do="verify", resume=True)

    @contextlib.contextmanager
    def stalled(self):
        """Stops the process for the time being, unless it has exited."""
        with contextlib.ExitStack() as undo:
            with contextlib.suppress(ProcessLookupError):
                process = os.pidfd_open(self.pid)
                undo.callback(os.close, process)
                signal.pidfd_send_signal(process, signal.SIGSTOP)
                undo.enter_context(contextlib.suppress(ProcessLookupError))
                undo.callback(signal.pidfd_send_signal, process, signal.SIGCONT)
            yield

    def close(self):
        with contextlib.suppress(OSError):
            self._connection.shutdown(socket.SHUT_RDWR)


class Vmms:
    """`note(event, **details)` hears of their events. A `shared_truth` needs one machine."""

    def __init__(self, rig, host, note, ops_per_s=200, shared_truth=True):
        self._rig, self._host, self._note, self._all = rig, host, note, []
        self._listener = socket.create_server(str(host.directory / "vmms"), family=socket.AF_UNIX)
        threading.Thread(target=self._accept, daemon=True).start()

        groups = [dict(WORKLOAD, ops_per_s=ops_per_s)]
        spec = json.dumps(dict(memory="2MiB", page_size="4KiB", groups=groups))
        cores = ",".join(map(str, os.sched_getaffinity(0)))
        words = ["taskset", "-c", cores, rig.programs / "pageferry-guest", "--vm", spec]
        words += ["--backing", "shmem", "--control", self._listener.getsockname()]
        script = f'exec {shlex.join(map(str, words))} --name "$PAGEFERRY_VM" "$@"'
        script += ' --seed $(echo "$PAGEFERRY_VM" | cksum | cut -d " " -f 1)'
        script += f' --truth {rig.truths}/"$PAGEFERRY_VM"' * shared_truth
        # The agent's launcher.command.
        self.command = ["sh", "-c", script, "guest"]

    def _accept(self):
        while True:
            connection, _ = self._listener.accept()
            with contextlib.suppress(OSError, ValueError):
                self._all.append(Vmm(connection, self._note))

    def boot(self, name, memory):
        command = ["env", f"PAGEFERRY_VM={name}", *self.command, "--regions", f"{memory}:4KiB"]
        command += ["--socket", self._host.vmm_socket]
        process = self._rig.adopt(Process(command, self._rig.directory / f"{name}.log"))
        wait_until(lambda: name in self.needed() or not process.alive, f"{name} to boot")
        if not process.alive:
            raise process.failure("did not boot")
        self._note("booted", vm=name, bytes=parse_size(memory))

    def boot_afresh(self, name, memory):
        """With new memory, whatever an earlier VM of that name has written."""
        (self._rig.truths / name).unlink(missing_ok=True)
        self.boot(name, memory)

    def needed(self):
        return {vmm.name: vmm for vmm in self._all if vmm.is_needed}

    def end_all(self):
        for vmm in self._all:
            vmm.close()
