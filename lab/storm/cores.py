"""The CPU time that a move takes on one host, whoever makes it."""

import contextlib
from pathlib import Path

from libvirt.host import LibvirtHost


class MoverTime:
    """Counts that of the agent, and of all threads of the domain's QEMU that are not vCPUs.

    Call sample() often, since the time of a thread that has ended can no longer be read.
    """

    def __init__(self, host: LibvirtHost, domain: str) -> None:
        self._host, self._domain = host, domain
        self._vcpus: set[str] = set()
        self._threads_s: dict[str, float] = {}
        self._before_s = 0.0
        self._before_s = self.sample()

    def sample(self) -> float:
        """Returns the seconds since this object was made."""
        if pid := self._host.qemu(self._domain):
            with contextlib.suppress(OSError):
                for task in Path(f"/proc/{pid}/task").iterdir():
                    if task.name not in self._vcpus:
                        self._sample_thread(task)
        return float(
            self._host.agent.cpu_seconds() + sum(self._threads_s.values()) - self._before_s
        )

    def _sample_thread(self, task: Path) -> None:
        with contextlib.suppress(OSError):
            if (task / "comm").read_text().startswith("CPU "):
                self._vcpus.add(task.name)
                self._threads_s.pop(task.name, None)
            else:
                self._threads_s[task.name] = int((task / "schedstat").read_text().split()[0]) / 1e9
