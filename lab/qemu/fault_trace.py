"""Times a process's faults on guest memory from outside, whoever serves them."""

import os
import re
import signal
import subprocess
from pathlib import Path

from rig.process import Process

_EVENTS = "page-faults,minor-faults,major-faults,context-switches"
_SAMPLE = re.compile(r"\s*(\d+)\s+([\d.]+):\s+([a-z-]+):\s+([0-9a-f]+)")


class FaultTrace:
    """The kernel counts a fault once as it begins, and once more as it completes."""

    def __init__(self, rig, pid):
        self._file = rig.directory / "faults.perf"
        maps = Path(f"/proc/{pid}/maps").read_text()
        spans = re.findall(r"^(\w+)-(\w+) .*qemu_back_mem", maps, re.MULTILINE)
        self._ram = [range(int(start, 16), int(end, 16)) for start, end in spans]

        (commands, ask), (hear, answers) = os.pipe(), os.pipe()
        command = ["perf", "record", "-q", "-B", "-N", "-c", 1, "-d", "-k", "CLOCK_REALTIME"]
        command += ["-e", _EVENTS, "-m", "8M", "-p", pid, "-o", self._file]
        command += ["--control", f"fd:{commands},{answers}"]
        log = rig.directory / "perf.log"
        self._perf = rig.adopt(Process(command, log, pass_fds=(commands, answers)))
        os.close(answers)
        # perf gives up when one of these is closed.
        self._pipes = [open(fd, "rb") for fd in (commands, ask, hear)]
        os.write(ask, b"enable\n")
        if not os.read(hear, 16):
            raise self._perf.failure("cannot record faults")

    def finish(self, since):
        """Returns the milliseconds of each fault that began after a time.time(), and slept."""
        self._perf.signal(signal.SIGINT)
        self._perf.wait()
        script = ["perf", "script", "-i", self._file, "--ns", "-F", "tid,time,event,addr"]
        lines = subprocess.run(script, check=True, stdout=subprocess.PIPE, text=True).stdout
        return list(self._pair(map(_SAMPLE.match, lines.splitlines()), since))

    def _pair(self, samples, since):
        began, slept = {}, set()
        for thread, time, event, address in (sample.groups() for sample in samples if sample):
            time, fault = float(time), (thread, int(address, 16))
            if event == "context-switches":
                slept.add(thread)
            elif time < since or not any(fault[1] in span for span in self._ram):
                continue
            elif event == "page-faults":
                # A signal makes a thread leave its fault and take it again. That is one wait.
                if fault not in began:
                    began[fault] = time
                    slept.discard(thread)
            elif (start := began.pop(fault, None)) and thread in slept:
                yield 1e3 * (time - start)
