"""The agent as a service: without root, and under a watchdog. `./dev package --try` has systemd."""

import contextlib
import ctypes
import os
import re
import socket
import subprocess
from pathlib import Path

import pytest
import tomllib
from rig import PROGRAMS, wait_until
from support import ROOT
from support.service.basics import unprivileged_host
from support.staging import HUGE_STORM, SMALL_STORM, Staged, restart

PACKAGED = ROOT / "packaging/config"
SYS_PPOLL = 271


def realtime_threads(host):
    names = set()
    for thread, name in host.threads().items():
        with contextlib.suppress(OSError):
            if os.sched_getscheduler(thread) & ~os.SCHED_RESET_ON_FORK == os.SCHED_FIFO:
                names.add(name)
    return names


@pytest.mark.skipif(
    PROGRAMS.parent.name != "release", reason="a sanitizer needs access to its own process"
)
@pytest.mark.parametrize(
    "vm_spec",
    [SMALL_STORM, HUGE_STORM, HUGE_STORM | {"lend_pages": True}],
    ids="4k 2m lent".split(),
)
def test_agents_need_no_privilege(rig, vm_spec):
    a, b = unprivileged_host(rig, "a"), unprivileged_host(rig, "b", ",+sys_nice")
    with Staged(rig, a, b, vm_spec) as move:
        move.reach("postcopy")
        assert not realtime_threads(a)
        assert ("faults" in realtime_threads(b)) == (len(os.sched_getaffinity(0)) >= 8)
        for host in (a, b):
            host.kill()
            restart(host)
        move.assert_moves()


def only_thread(host, name):
    """None unless there is just one. A new thread has its parent's name until it takes its own."""
    threads = [thread for thread, its_name in host.threads().items() if its_name == name]
    return threads[0] if len(threads) == 1 else None


@contextlib.contextmanager
def frozen(thread):
    """Stops one thread as it polls. Elsewhere it may hold a lock, and stop the others too."""
    seize, interrupt, detach, any_child = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace

    def is_caught_polling():
        assert ptrace(seize, thread, None, None) == ptrace(interrupt, thread, None, None) == 0
        os.waitpid(thread, any_child)
        if Path(f"/proc/{thread}/syscall").read_text().split()[0] == str(SYS_PPOLL):
            return True
        ptrace(detach, thread, None, None)

    wait_until(is_caught_polling, "the thread to poll")
    try:
        yield
    finally:
        ptrace(detach, thread, None, None)


@pytest.mark.parametrize("name, role", [("faults", "faults of"), ("reception", "accepts peers")])
def test_the_watchdog_goes_hungry_while_a_thread_is_stuck(rig, a, name, role):
    b, address = rig.host("b", start=False), rig.directory / "notify"
    with socket.socket(type=socket.SOCK_DGRAM, family=socket.AF_UNIX) as systemd:
        systemd.bind(str(address))
        systemd.setblocking(False)

        def news():
            messages = []
            with contextlib.suppress(BlockingIOError):
                while True:
                    messages.append(systemd.recv(1024))
            return messages

        def await_complaints(count):
            """Returns the news until then. It has to be read, or the agent would wait for us."""
            heard, before = [], b.log.read_text().count(role)
            wait_until(
                lambda: heard.extend(news()) or b.log.read_text().count(role) >= before + count,
                "the agent to miss its thread",
            )
            return heard + news()

        b.agent_wrapper = ["env", f"NOTIFY_SOCKET={address}", "WATCHDOG_USEC=500000"]
        b.spawn()
        wait_until(lambda: b"READY=1" in news(), "the agent to be ready")
        b.connect()
        with Staged(rig, a, b) as move:
            move.reach("precopy")
            with frozen(wait_until(lambda: only_thread(b, name), f"one thread named {name}")):
                await_complaints(2)
                assert b"WATCHDOG=1" not in await_complaints(3)
            wait_until(lambda: b"WATCHDOG=1" in news(), "the watchdog to be fed again")
            systemd.close()
            move.assert_moves()


@pytest.mark.parametrize(
    "daemon, folder", [("agent", "agent/config"), ("planner", "fleet/planner")]
)
def test_the_packaged_configuration_shows_every_key(rig, daemon, folder):
    text = re.sub(r"^#(?=\w)", "", (PACKAGED / f"{daemon}.toml").read_text(), flags=re.M)
    shown = set()
    for name, value in tomllib.loads(text).items():
        shown |= {f"{name}.{key}" for key in value} if isinstance(value, dict) else {name}
    reader = (PACKAGED.parents[1] / "src" / folder / "config.cc").read_text()
    assert shown == set(
        re.findall(r'(?:in\.\w+\(|\(in, )"([\w.]+)"', reader)
    ), f"bring packaging/config/{daemon}.toml up to date"

    # The values are good too, so it gets as far as the certificates.
    (file := rig.directory / "all.toml").write_text(
        text.replace("/etc/", "/none/").replace('"pageferry-vm"', "0")
    )
    command = [rig.programs / f"pageferry-{daemon}", "--config", file, "--check-config"]
    assert (
        "/none/pageferry/ca.crt" in subprocess.run(command, capture_output=True, text=True).stderr
    )
