"""Times the pause of a move by both QEMUs' calls to KVM, which are the same under any mover."""

import itertools
import math
import shutil
import struct
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from rig import RigError

_RECORD = "QQiiQ64s"  # As in kvm_trace.c.
_NAMES = {
    0x03: "CHECK_EXTENSION", 0x42: "GET_DIRTY_LOG", 0x46: "SET_SLOT", 0x49: "SET_SLOT",
    0x61: "IRQ_LINE", 0x62: "GET_IRQCHIP", 0x63: "SET_IRQCHIP", 0x67: "IRQ_LINE_STATUS",
    0x6A: "SET_GSI_ROUTING", 0x76: "IRQFD", 0x79: "IOEVENTFD", 0x7B: "SET_CLOCK",
    0x7C: "GET_CLOCK", 0x80: "RUN", 0x81: "GET_REGS", 0x82: "SET_REGS", 0x83: "GET_SREGS",
    0x84: "SET_SREGS", 0x88: "GET_MSRS", 0x89: "SET_MSRS", 0x8E: "GET_LAPIC", 0x8F: "SET_LAPIC",
    0x98: "GET_MP_STATE", 0x99: "SET_MP_STATE", 0x9F: "GET_EVENTS", 0xA0: "SET_EVENTS",
    0xA1: "GET_DEBUGREGS", 0xA2: "SET_DEBUGREGS", 0xA3: "GET_TSC_KHZ", 0xA4: "GET_XSAVE",
    0xA5: "SET_XSAVE", 0xA6: "GET_XCRS", 0xA7: "SET_XCRS", 0xAD: "KVMCLOCK_CTRL",
    0xBE: "GET_NESTED", 0xBF: "SET_NESTED", 0xC0: "CLEAR_DIRTY_LOG", 0xCC: "GET_SREGS",
    0xCD: "SET_SREGS", 0xCF: "GET_XSAVE",
}  # fmt: skip
# These share their numbers with others.
_WHOLE_NAMES = {0: "monitor", 0x8070AE9F: "GET_PIT", 0x4070AEA0: "SET_PIT", 0xAEA2: "SET_TSC_KHZ"}
_WHOLE_NAMES[0x4020AEA5] = "SIGNAL_MSI"

# README.md says what each is. One ends where the next begins.
STEPS = "stop clocks setup get carry apics devices put handover notify start".split()


class Call(NamedTuple):
    """Its times are in ms. One that has not returned ends at infinity."""

    began: float
    ended: float
    fd: int
    name: str
    text: str


def _read(file: Path) -> list[Call]:
    calls = []
    for began, ended, _, fd, request, text in struct.iter_unpack(_RECORD, file.read_bytes()):
        if began:
            name = _WHOLE_NAMES.get(request) or _NAMES.get(request & 0xFF) or hex(request)
            text = text.rstrip(b"\0").decode("latin-1").strip()
            calls.append(Call(began / 1e6, ended / 1e6 or math.inf, fd, name, text))
    return sorted(calls)


def _named(calls: list[Call], name: str, since: float = 0, until: float = math.inf) -> list[Call]:
    if found := [call for call in calls if call.name == name and since <= call.began <= until]:
        return found
    raise RigError(f"the trace of the pause lacks a KVM_{name}")


class Pause:
    """Of one move, from the calls of its source and of its destination."""

    def __init__(self, source: list[Call], destination: list[Call]) -> None:
        self._sides = dict(source=source, destination=destination)
        outs = {call.fd: call.ended for call in _named(source, "RUN")}.values()
        ins = {call.fd: call.began for call in reversed(_named(destination, "RUN"))}.values()
        last_out, first_in = max(outs), min(ins)
        read = _named(source, "GET_CLOCK", last_out)[0]
        clock = read.ended
        get = _named(source, "GET_EVENTS", clock)[0].began
        got = max(call.ended for call in _named(source, "GET_DEBUGREGS", get))
        apics = _named(destination, "SET_LAPIC", got, first_in)
        put = _named(destination, "SET_SREGS", got, first_in)[0].began
        were_put = max(call.ended for call in _named(destination, "SET_DEBUGREGS", put, first_in))
        given = _named(destination, "SET_CLOCK", were_put, first_in)[0]
        started = given.began
        counted_ms = (int(given.text) - int(read.text)) / 1e6
        self._kvmclock_lost_ms = given.ended - read.began - counted_ms
        self._bounds = [min(outs), last_out, clock, get, got, apics[0].began]
        self._bounds += [max(call.ended for call in apics), put, were_put, started]
        self._bounds += [first_in, max(ins)]

    @property
    def ended_s(self) -> float:
        """The time.time() at which the first vCPU ran again."""
        return self._bounds[-2] / 1e3

    def figures(self) -> dict[str, Any]:
        bounds = self._bounds
        return dict(
            pause_ms=bounds[-2] - bounds[1],
            whole_pause_ms=bounds[-1] - bounds[0],
            kvmclock_lost_ms=self._kvmclock_lost_ms,
            pause_steps_ms={s: b - a for s, (a, b) in zip(STEPS, itertools.pairwise(bounds))},
        )

    def story(self) -> str:
        """All that both QEMUs did in the pause, in order, with each run of calls in one line."""
        lines = [(at, f"--- {name}") for at, name in zip(self._bounds, [*STEPS, "all run"])]
        for side, calls in self._sides.items():
            lines += [(run[0].began, f"{side:11} {_summary(run)}") for run in self._runs(calls)]
        return "".join(f"{at - self._bounds[0]:8.2f} {text}\n" for at, text in sorted(lines))

    def _runs(self, calls: list[Call]) -> Iterator[list[Call]]:
        """A run is one line of a monitor, or calls within one step that are close together."""
        vcpus, run = {call.fd for call in _named(calls, "RUN")}, list[Call]()
        for call in calls:
            is_within = self._bounds[0] - 3 <= call.began <= self._bounds[-1]
            if not is_within or call.name in ("RUN", "CHECK_EXTENSION"):
                continue
            if run and (
                "monitor" in (call.name, run[-1].name)
                or (call.fd in vcpus) != (run[-1].fd in vcpus)
                or call.began - run[-1].ended > 1
                or any(run[0].began < bound <= call.began for bound in self._bounds)
            ):
                yield run
                run = []
            run.append(call)
        yield from [run] if run else []


def _summary(run: list[Call]) -> str:
    if run[0].name == "monitor":
        return run[0].text
    counts = Counter(call.name for call in run)
    spent = {name: sum(c.ended - c.began for c in run if c.name == name) for name in counts}
    longest = sorted(spent, key=spent.__getitem__, reverse=True)[:5]
    parts = ", ".join(f"{counts[name]} {name} {spent[name]:.2f}" for name in longest)
    return f"[{max(call.ended for call in run) - run[0].began:.2f}] {parts}"


class Tracer:
    """Traces the two QEMUs that get its `environment`. They must be able to read `folder`."""

    def __init__(self, folder: Path) -> None:
        library, source = folder / "kvm_trace.so", Path(__file__).with_name("kvm_trace.c")
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", source, "-o", library], check=True)
        self._traces = Path(tempfile.mkdtemp(dir="/dev/shm", prefix="kvm-trace-"))
        self._traces.chmod(0o777)
        self.environment = dict(LD_PRELOAD=str(library), KVM_TRACE=str(self._traces))

    def pause(self) -> Pause:
        source, destination = map(_read, sorted(self._traces.iterdir()))
        return Pause(source, destination)

    def close(self) -> None:
        shutil.rmtree(self._traces)
