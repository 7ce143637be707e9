"""Moves a loaded domain between two real libvirtds while daemons fail and an operator gives orders.
It records what every client sent and got back, and judge.py judges that record alone.

From the lab it takes only the hosts, the guest and the wiretap. It repairs nothing before it has
written down how things stand. It exits with 1 on a breach.
"""

import argparse
import collections
import contextlib
import datetime
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from libvirt import EMULATOR, NATIVE, Cloud
from libvirt.wiretap import Wiretap
from rig import ApiError, Rig, RigError, run_tool

from . import judge, selftest
from .kinds import KINDS

NAME = "db1"
AWAIT_DOMAIN = Path(__file__).resolve().parents[3] / "packaging/libvirt/await-domain"
SETTINGS = {
    "link.rate": "1000Mbit",
    "link.silence": "1s",
    "migration.peer_timeout": "6s",
    "migration.pause_timeout": "20s",
    "threads.realtime": False,
}
KEEPALIVE_S = 1
# Once all faults are over, what has not changed for this long stays as it is.
# A job gets longer, since a restarted libvirtd waits 30 s for its own lock before it ends one.
QUIET_S, QUIET_WITH_JOB_S = 8, 45
LONGEST_S = 90
# Every third boot has the default settings.
EPISODES_PER_BOOT = 15

MODES = {
    "plain": ["--live"],
    "postcopy": ["--live", "--postcopy"],
    "suspend": ["--live", "--suspend"],
    "paused": ["--live"],
    "not live": [],
}
# What a libvirtd has logged of its monitor when each moment has come.
MOMENTS = {
    "precopy": ("source", r'"status": ?"active"'),
    "pause": ("source", r'"pre-switchover"'),
    "saved": ("source", r'"status": ?"device"'),
    "offer": ("source", r'(?s)"pre-switchover".*"(completed|postcopy-active)"'),
    "claim": ("destination", r'(?s)"cont"|"completed".*set-capabilities'),
    "resumed": ("destination", r'(?s)"RESUME"|"completed".*set-capabilities.*set-parameters'),
}
# A QEMU that starts lists "cont" among its commands, so `claim` can come early. This cannot.
FINISH = ("destination", r'(?s)"status": ?"completed".*"execute":"migrate-set-capabilities"')
FAULTS = [
    *[
        (kind, end)
        for kind in (
            "kill libvirtd",
            "restart libvirtd",
            "stop libvirtd",
            "kill agent",
            "stop agent",
            "wipe agent",
        )
        for end in ("source", "destination")
    ],
    ("cut link", "source"),
    ("slow link", "source"),
    ("shrink packets", "source"),
    ("block agents", "source"),
    ("kill virsh", "source"),
]
BESIDE_A_DEATH = [(kind, end) for kind in ("stop agent", "kill agent") for end in judge.ENDS]
BESIDE_A_DEATH += [("stop agent", "source"), ("block agents", "source")]
ORDERS = [
    ("domjobabort", "source"),
    ("domjobabort", "source"),
    ("domjobabort --postcopy", "source"),
    ("suspend", "source"),
    ("resume", "source"),
    ("resume", "destination"),
    ("cont", "source"),
    ("migrate-postcopy", "source"),
    ("postcopy-resume", "source"),
]


class Writer(threading.Thread):
    """A client of the guest's Redis. Each INCR and each SET ... GET shows what came before it."""

    def __init__(self, cloud):
        super().__init__(daemon=True)
        self._socket = cloud.connect(6379)
        self._socket.settimeout(None)
        self._answers, self._lock = [], threading.Lock()
        self.start()

    def run(self):
        file = self._socket.makefile("rwb")
        try:
            for number in range(1, 1 << 60):
                value = b"%015d " % number * 32
                file.write(b'INCR n\r\nSET k%d "%s" GET\r\n' % (number % judge.KEYS, value))
                file.flush()
                count, head = int(file.readline()[1:]), file.readline()
                old = b"" if head.startswith(b"$-1") else file.readline()
                self._note([number, count, sorted({int(word) for word in old.split()})])
                time.sleep(0.002)
        except (OSError, ValueError) as error:
            self._note([None, repr(error), None])

    def _note(self, answer):
        with self._lock:
            self._answers.append(answer)

    def take(self):
        with self._lock:
            answers, self._answers = self._answers, []
        return answers

    def close(self):
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)


def draw(dice):
    def moment():
        return dice.choice([*MOMENTS, "offer", "claim"]), dice.uniform(0, dice.choice((0.003, 0.1)))

    # Every other episode holds the handover open, so that the other faults and the orders hit it.
    faults = []
    if dice.random() < 0.5:
        kind, end = dice.choice([fault for fault in FAULTS if fault[0].startswith("stop")])
        at = "saved" if (kind, end) == ("stop libvirtd", "source") else "pause"
        at, length = "offer" if (kind, end) == ("stop agent", "source") else at, dice.choice((2, 9))
        faults.append(dict(kind=kind, end=end, at=at, delay=0, length=length))
    for kind, end in dice.sample(FAULTS, dice.choice((0, 1, 1, 1, 2, 2, 2))):
        if not any(f["end"] == end and f["kind"].split()[1] == kind.split()[1] for f in faults):
            at, delay = moment()
            delay += dice.choice((0, 0.5))
            length = dice.choice((dice.uniform(0.05, 1), dice.uniform(1, 3), 9))
            faults.append(dict(kind=kind, end=end, at=at, delay=delay, length=length))
    orders = []
    for order, end in dice.sample(ORDERS, dice.choice((0, 1, 1, 2))):
        at, delay = moment()
        orders.append(dict(order=order, end=end, at=at, delay=delay + dice.choice((0, 0, 1.5))))
    # The destination finishes while virsh is held up, and a monitor then resumes the source.
    if dice.random() < 0.04:
        faults = [
            dict(kind="stop libvirtd", end="destination", at="pause", delay=0, length=2.5),
            dict(kind="stop virsh", end="source", at="offer", delay=1, length=4),
        ]
        orders = [dict(order="cont", end="source", at="claim", delay=1)]
        return dict(mode=dice.choice(judge.PAUSED_MODES), p2p=False, faults=faults, orders=orders)
    # Nothing may resume the source's copy meanwhile, or its death would be any VM's.
    if dice.random() < 0.12:
        faults, orders = [dict(kind="kill qemu", end="source", at="offer", delay=0, length=0)], []
        for kind, end in dice.sample(BESIDE_A_DEATH, dice.choice((0, 1, 1))):
            faults.append(dict(kind=kind, end=end, at="offer", delay=0, length=dice.choice((1, 4))))
    elif dice.random() < 0.06:
        at, delay = dice.choice(["precopy", "pause"]), dice.uniform(0, 0.01)
        faults.append(dict(kind="kill qemu", end="destination", at=at, delay=delay, length=0))
    return dict(
        mode=dice.choice([*MODES, "plain", "postcopy", "postcopy"]),
        p2p=dice.random() < 0.5,
        faults=faults,
        orders=orders,
    )


def draw_aimed(dice):
    """Both copies are at stake, while the source's agent still has all of the domain."""

    def fault(kind, end, at, delay=0, length=0):
        return dict(kind=kind, end=end, at=at, delay=delay, length=length)

    def held(length):
        return fault("stop libvirtd", "destination", "pause", 0, length)

    widow, soon = fault("kill qemu", "source", "offer"), dice.uniform(0, dice.choice((0.003, 0.05)))
    before_the_end = fault("stop libvirtd", "source", "offer", 1, dice.uniform(2, 4))
    spare = fault("kill spare copy", "destination", "finish", dice.uniform(0, 0.7))
    daemon = fault("kill libvirtd", "destination", "finish", soon, dice.uniform(0.1, 3))
    outage = fault("power off", "destination", "offer", dice.uniform(0.1, 2), 1)
    modes, faults = dice.choice(
        [
            (judge.PAUSED_MODES, [held(2), before_the_end, spare]),
            (judge.PAUSED_MODES, [held(2), widow, daemon]),
            (["plain", *judge.PAUSED_MODES], [held(4), widow, outage]),
        ]
    )
    return dict(mode=dice.choice(modes), p2p=False, faults=faults, orders=[])


def describe(plan):
    parts = [plan["mode"] + " p2p" * plan["p2p"]]
    parts += [
        "{kind} at the {end} for {length:.1f} s from {at}".format(**f) for f in plan["faults"]
    ]
    parts += ["{order} at the {end} {delay:.1f} s after {at}".format(**o) for o in plan["orders"]]
    return "; ".join(parts)


class Episode:
    """One `virsh migrate`, and all that happens until the domain runs again."""

    def __init__(self, run, source, destination, plan):
        self.run, self.plan = run, plan
        self.hosts = {"source": source, "destination": destination}
        self._callees = self.hosts | run.kind.bystanders
        self.record = dict(plan=plan, began=time.time(), calls=[], faults=[], looks={})
        self._logged = {end: self._log(end).stat().st_size for end in self.hosts}
        self._said = len(source.domain_log(NAME))
        self._virsh, self._has_ended, self._now = None, threading.Event(), set()

    def _log(self, end):
        return self.hosts[end].folder / "log/monitors.log"

    def call(self, end, *words, note=True, patience=LONGEST_S):
        call = dict(end=end, words=list(map(str, words)), sent=time.time())
        process = subprocess.Popen(
            self._callees[end].virsh_command(*words),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        if words[0] == "migrate" and not self._virsh:
            self._virsh = process
        try:
            said, status = process.communicate(timeout=patience)[0], process.wait()
        except subprocess.TimeoutExpired:
            process.kill()
            said, status = process.communicate()[0], None
        call |= dict(status=status, said=said.strip(), answered=time.time())
        if note:
            self.record["calls"].append(call)
        return call

    def _await(self, event):
        end, sign = MOMENTS.get(event["at"], FINISH)
        while event["at"] != "start" and not self._has_ended.wait(0.001):
            with open(self._log(end), "rb") as file:
                file.seek(self._logged[end])
                has_come = re.search(sign, file.read().decode("latin-1"))
            if has_come and event["at"] == "offer":  # On pageferry, libvirt hears that early.
                said = self.hosts[end].domain_log(NAME, self._said)
                has_come = "pageferry: moving" not in said or "is offered" in said
            if has_come:
                break
        time.sleep(event["delay"])

    def _fault(self, fault):
        self._await(fault)
        host, kind, began = self.hosts[fault["end"]], fault["kind"], time.time()

        def shell(command, check=False):
            subprocess.run([*host.wrapper, "sh", "-c", command], capture_output=True, check=check)

        def blocking(first, last):
            rule = f"ipproto tcp dport {first}-{last} prohibit"
            return (
                lambda: shell(f"ip rule add {rule}; ss -tK dport = :{first} or dport = :{last}"),
                lambda: shell(f"ip rule delete {rule}"),
            )

        def restart():
            pids = host.signal_libvirtd(signal.SIGTERM)
            for _ in range(100):  # As systemd, it is patient for a while.
                if not any(os.path.exists(f"/proc/{pid}") for pid in pids):
                    break
                time.sleep(0.05)
            host.kill_libvirtd()

        def wipe():
            host.agent.kill()
            shutil.rmtree(host.agent.config["state_dir"])

        def kill_qemu():
            """Only while the domain can do without it."""
            said = self.hosts["source"].domain_log(NAME, self._said)
            if fault["end"] == "source":
                is_spare = "is offered" in said and not re.search("notify running 1", said)
            else:
                is_spare = "is offered" not in said
            if is_spare and not self._has_ended.is_set():
                host.kill_qemu(NAME)

        def kill_spare_copy():
            """Only while the source's QEMU is there, and its libvirtd cannot end it."""
            if "stop libvirtd at the source" in self._now and self.hosts["source"].qemu(NAME):
                host.kill_qemu(NAME)

        def power_off():
            """Only while its libvirtd cannot have run the domain."""
            is_held = "stop libvirtd at the destination" in self._now
            host.agent.kill()
            host.kill_libvirtd()
            if is_held:
                host.kill_qemu(NAME)

        small = "tcp dport 7420-7421 ip length > 500 drop"
        chain = f"chain c {{ type filter hook output priority 0; {small}; }}"
        begin, end = {
            "kill libvirtd": (host.kill_libvirtd, host.start_libvirtd),
            "restart libvirtd": (restart, host.start_libvirtd),
            "stop libvirtd": (
                lambda: host.signal_libvirtd(signal.SIGSTOP),
                lambda: host.signal_libvirtd(signal.SIGCONT),
            ),
            "kill agent": (host.agent.kill, host.agent.start),
            "stop agent": (host.agent.pause, host.agent.resume),
            "wipe agent": (wipe, host.agent.start),
            "kill qemu": (kill_qemu, lambda: None),
            "kill spare copy": (kill_spare_copy, lambda: None),
            "power off": (power_off, lambda: (host.start_libvirtd(), host.agent.start())),
            "cut link": (host.cut, host.mend),
            "slow link": (lambda: host.limit(5), lambda: host.limit(1000)),
            "shrink packets": (
                lambda: shell(f"echo 'table ip small {{ {chain}; }}' | nft -f -", check=True),
                lambda: shell("nft delete table ip small"),
            ),
            "block agents": blocking(7420, 7421),
            "block urgent": blocking(7420, 7420),
            "block bulk": blocking(7421, 7421),
            "stop ceph": (
                lambda: self.run.kind.ceph.osd.signal(signal.SIGSTOP),
                lambda: self.run.kind.ceph.osd.signal(signal.SIGCONT),
            ),
            "stop virsh": (
                lambda: self._virsh.send_signal(signal.SIGSTOP),
                lambda: self._virsh.send_signal(signal.SIGCONT),
            ),
            "kill virsh": (lambda: self._virsh and self._virsh.kill(), lambda: None),
        }[kind]
        begin()
        self._now.add(name := f"{kind} at the {fault['end']}")
        time.sleep(fault["length"] * (kind != "kill virsh"))
        self._now.discard(name)
        end()
        self.record["faults"].append(fault | dict(began=began, ended=time.time()))

    def _order(self, order):
        self._await(order)
        words = [*order["order"].split(), NAME]
        if order["order"] == "postcopy-resume":
            uri = self.hosts["destination"].uri
            words = ["migrate", "--live", "--postcopy", "--postcopy-resume", NAME, uri]
        elif order["order"] == "cont":
            words = ["qemu-monitor-command", NAME, "cont"]
        elif order["order"] == "create":
            return self._boot_on_a_third_host()
        call = self.call(order["end"], *words)
        if words == ["domjobabort", NAME] and call["status"] == 0:
            time.sleep(0.5)
            with contextlib.suppress(ApiError):
                status = self.hosts["source"].agent.status(NAME, timeout=1)
                if status.started_unix_ms >= 1e3 * self.record["began"] - 1:
                    call["phase_later"] = status.phase

    def _boot_on_a_third_host(self):
        def is_in_the_pause():
            with contextlib.suppress(ApiError):
                phase = self.hosts["source"].agent.status(NAME, timeout=1).phase
                return phase == "handover" and bool(self.hosts["source"].qemu(NAME))

        before = is_in_the_pause()
        had_a_qemu = any(host.qemu(NAME) for host in self.hosts.values())
        call = self.call("third", "create", self.run.domain.xml())
        call["had_a_qemu"] = had_a_qemu
        call["in_the_pause"] = bool(before and is_in_the_pause())

    def _order_postcopy(self):
        self._await(dict(at="precopy", delay=0.3))
        while self.call("source", "migrate-postcopy", NAME, note=False)["status"]:
            if self._has_ended.wait(0.2) and not self._look()["source"]["job"]:
                return
            if self._has_ended.is_set() and time.time() > self.record["began"] + 25:
                return

    def _look(self):
        look = {}
        for end, host in self.hosts.items():
            state = self.call(end, "domstate", "--reason", NAME, note=False, patience=10)
            job = self.call(end, "domjobinfo", NAME, note=False, patience=2)
            try:
                since = 1e3 * self.record["began"] - 1
                moves = [m for m in host.agent.migrations() if m.started_unix_ms >= since]
                agent = [m.outcome or f"in {m.phase}" for m in moves if m.role == end]
            except ApiError:
                agent = ["silent"]
            is_unknown = "failed to get domain" in state["said"]
            is_idle = re.search("Job type: +None|failed to get domain|not running", job["said"])
            look[end] = dict(
                state=None if is_unknown else state["said"] if state["status"] == 0 else "silent",
                job=not is_idle,
                qemu=bool(host.qemu(NAME)),
                agent=agent,
            )
        return look

    def _settle(self):
        began = changed = time.monotonic()
        look = None
        while time.monotonic() < began + LONGEST_S:
            before, look = look, self._look()
            if look != before:
                changed = time.monotonic()
            is_moving = any(
                state in ("in precopy", "in postcopy")
                for h in look.values()
                for state in h["agent"]
            )
            quiet_s = QUIET_WITH_JOB_S if any(h["job"] for h in look.values()) else QUIET_S
            if judge.is_at_rest(look) or (time.monotonic() > changed + quiet_s and not is_moving):
                break
            time.sleep(0.1)
        return look | dict(at=time.time())

    def play(self):
        plan, source = self.plan, self.hosts["source"]
        self.call(
            "source", "migrate-setmaxdowntime", NAME, 1 if plan["mode"] == "postcopy" else 2000
        )
        xml = self.call("source", "dumpxml", "--migratable", NAME, note=False)["said"]
        if plan["mode"] == "paused":
            self.call("source", "suspend", NAME)
        threads = [threading.Thread(target=self._fault, args=[f]) for f in plan["faults"]]
        threads += [threading.Thread(target=self._order, args=[o]) for o in plan["orders"]]
        threads += [threading.Thread(target=self._order_postcopy)] * (plan["mode"] == "postcopy")
        for thread in threads:
            thread.start()
        flags = MODES[plan["mode"]] + ["--p2p"] * plan["p2p"] + self.run.flags
        move = self.call(
            "source", "migrate", "--unsafe", *flags, NAME, self.hosts["destination"].uri
        )
        move["is_the_move"] = True
        self._has_ended.set()
        for thread in threads:
            thread.join()
        self.run.plant(self)

        # An operator does no more here than resume a paused copy, as QEMU's own mover needs too,
        # or bring back a domain that has no QEMU left.
        look = self.record["looks"]["left alone"] = self._settle()
        self.record["source_says"] = self._ask_source()
        ending = re.search(r"shutting down, reason=(\w+)", source.domain_log(NAME, self._said))
        self.record["source_ended_as"] = ending and ending[1]
        if self.run.is_aimed and not any(look[end]["qemu"] for end in self.hosts):
            self._bring_back(xml)
            look = self._settle()
        states = {end: look[end]["state"] or "" for end in self.hosts}
        if not any(state.startswith("running") for state in states.values()):
            paused = [end for end, state in states.items() if state.startswith("paused")]
            if paused:
                call = self.call(paused[-1 if move["status"] == 0 else 0], "resume", NAME)
                call["is_the_last"] = True
                look = self._settle()
        self.record["looks"]["in the end"] = look
        self._ask_guest(look)
        self.record["vcpus"] = self.run.vcpu_runs(self._callees)
        self.record["libvirtd_conts"] = self._conts("source")
        secrets = self.run.secrets()
        self.record |= dict(in_the_clear=secrets or [], is_captured=secrets is not None)
        said = source.domain_log(NAME, self._said)
        movers = {"QEMU's own migration is used": "QEMU", "pageferry: moving": "pageferry"}
        self.record["mover"] = next((movers[text] for text in movers if text in said), "neither")
        return self.record

    def _ask_source(self):
        """What `status` tells of this move, and then libvirt of the domain."""
        agent = self.hosts["source"].agent
        with contextlib.suppress(ApiError):
            if agent.status(NAME).started_unix_ms >= 1e3 * self.record["began"] - 1:
                said = agent.cli("status", NAME).stdout
                return said, self.call("source", "domstate", NAME, note=False)["said"]

    def _bring_back(self, xml):
        """As docs/recovery.md says, under "Trying again"."""
        agent, host = self.hosts["source"].agent, self.hosts["destination"]
        told, deadline = self.record.setdefault("brought_back", []), time.monotonic() + LONGEST_S
        (file := self.run.domain.cloud.storage / "kept.xml").write_text(xml)
        while not (now := agent.status(NAME)).outcome and time.monotonic() < deadline:
            if now.waiting_for.startswith("retry or"):
                if not host.qemu(NAME):
                    subprocess.run([*host.wrapper, AWAIT_DOMAIN, file], capture_output=True)
                order = agent.cli("retry", NAME, "--not-started-elsewhere")
                told.append([now.waiting_for, order.returncode, order.stderr])
            elif not host.qemu(NAME):
                order = agent.cli("take-back", NAME, "--destination-is-powered-off")
                told.append([now.waiting_for, order.returncode, order.stderr])
            time.sleep(1)

    def _conts(self, end):
        """When that libvirtd has sent `cont`, by its own log."""
        start = self._logged[end]
        text = self._log(end).read_bytes()[start:].decode("latin-1")
        stamps = re.findall(r'^(\S+ [\d:.+]+): .*_SEND_MSG: .*"execute":"cont"', text, re.M)
        return [datetime.datetime.fromisoformat(stamp).timestamp() for stamp in stamps]

    def _ask_guest(self, look):
        if not self.run.kind.has_linux:
            return self._ask_bare_guest(look)
        answers = self.run.writer.take()
        is_running = any((look[end]["state"] or "").startswith("running") for end in self.hosts)
        deadline, fresh = time.monotonic() + 60 * is_running, []
        while len(fresh) < 20 and time.monotonic() < deadline and self.run.writer.is_alive():
            time.sleep(0.05)
            fresh += self.run.writer.take()
        self.record |= dict(writes=answers + fresh, guest_answers=len(fresh) >= 20)
        if self.record["guest_answers"]:
            try:
                self.run.domain.audit()
            except (RigError, OSError) as error:
                self.record["guest_says"] = str(error)

    def _ask_bare_guest(self, look):
        runners = [end for end in self.hosts if (look[end]["state"] or "").startswith("running")]
        self.record |= dict(writes=[], guest_answers=bool(runners) and judge.is_at_rest(look))
        try:
            if self.record["guest_answers"]:
                self.run.kind.check(self.hosts[runners[0]].qemu(NAME))
        except RigError as error:
            self.record["guest_says"] = str(error)


class Run:
    """Two hosts and one boot of the domain."""

    def __init__(self, stack, options, is_persistent, settings):
        self._options, self._read, self.is_aimed = options, {}, options.aimed
        rig = stack.enter_context(Rig(config=dict(settings), keep_logs=options.logs))
        user = "root" if options.native else "libvirt-qemu"
        cloud = Cloud(rig, qemu_user=user, keepalive_s=KEEPALIVE_S)
        self.kind = KINDS[options.kind](cloud)
        self.hosts = self.kind.start_hosts()
        for host in self.hosts:
            host.cleartext_for_unsupported.unlink()
            host.limit(1000)
            file = rig.directory / f"{host.name}-qmp.log"
            stack.callback(lambda h=host, f=file: f.write_text("\n".join(h.dialogue())))
        self._wiretap = stack.enter_context(Wiretap(cloud, self.hosts[0]))
        emulator, self.flags = NATIVE if options.native else EMULATOR, []
        if not self.kind.has_linux:
            self.domain = self.kind.boot(self.hosts[0], emulator)
            return
        self.domain = self.kind.define(emulator)
        self.flags = ["--persistent", "--undefinesource"] * is_persistent
        if is_persistent:
            self.hosts[0].virsh("define", self.domain.xml())
            self.hosts[0].virsh("start", NAME)
            self.domain.await_boot(self.hosts[0])
        else:
            self.domain.boot(self.hosts[0])
        for _ in range(300):
            with contextlib.suppress(ConnectionError):
                self.writer = Writer(cloud)
                break
            time.sleep(0.1)
        stack.callback(self.writer.close)

    def secrets(self):
        """None if the wiretap has missed packets, and so cannot tell."""
        with contextlib.suppress(RigError):
            return [] if self._options.native else self._wiretap.take_secrets()

    def vcpu_runs(self, hosts):
        """Each start and stop of the vCPUs since the boot, as QEMU itself has traced them."""
        changes = []
        for end, host in hosts.items():
            qemus = host.domain_log(NAME).split(": starting up libvirt")[1:]
            for number, text in enumerate(qemus):
                for at, runs in re.findall(r"@([\d.]+):vm_state_notify running ([01])", text):
                    changes.append([float(at), end, f"{host.name}{number}", runs == "1"])
        return sorted(changes)

    def plant(self, episode):
        """Does harm behind the back of the record, to show that the rules notice."""
        owner = next((host for host in self.hosts if host.qemu(NAME)), None)
        (other,) = set(self.hosts) - {owner} if owner else [None]
        if not owner or not self._options.plant:
            return
        if self._options.plant == "loss":
            owner.kill_qemu(NAME)
        if self._options.plant == "twice":
            file = self.domain.cloud.storage / "twin.xml"
            xml = owner.virsh("dumpxml", "--migratable", NAME).replace(EMULATOR, NATIVE)
            file.write_text(re.sub("(?s)<(disk|interface) .*?</(disk|interface)>", "", xml))
            other.virsh("create", file)
        if self._options.plant == "write":
            with contextlib.suppress(RigError):
                owner.virsh("resume", NAME)
            with self.domain.cloud.connect(6379) as redis:
                redis.sendall(b"DECR n\r\n")
                redis.recv(64)


def self_test(options):
    with contextlib.ExitStack() as stack:
        options.logs = options.keep
        run = Run(stack, options, False, SETTINGS)

        def play(plant, plan):
            options.plant = plant
            source, destination = sorted(run.hosts, key=lambda host: not host.qemu(NAME))
            if plant == "clear":
                source.allow_cleartext_fallback()
            return Episode(run, source, destination, plan).play()

        return selftest.run(play)


def main():
    parser = argparse.ArgumentParser("./dev histories libvirt", description=__doc__)
    parser.add_argument("--minutes", type=float, default=5)
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="[a fresh one]")
    parser.add_argument("--only", default="", metavar="REGEX", help="episodes whose lines match")
    about = "; ".join(f"{name}: {kind.__doc__}" for name, kind in KINDS.items())
    parser.add_argument("--kind", choices=KINDS, default="usual", help=about)
    parser.add_argument("--self-test", action="store_true", help="show that each rule can fail")
    parser.add_argument("--aimed", action="store_true", help="only faults that hit both copies")
    parser.add_argument("--native", action="store_true", help="QEMU's own mover, as a control")
    parser.add_argument("--plant", choices=["loss", "twice", "write"], help="to see it fail")
    parser.add_argument("--keep", metavar="DIR", help="for the record, and the logs of breaches")
    parser.add_argument("--replay", metavar="FILE", help="only judge a record that was kept")
    options = parser.parse_args()
    if options.self_test:
        return self_test(options)
    tally = collections.Counter()

    def draw_one(dice):
        return KINDS[options.kind].redraw(dice, (draw_aimed if options.aimed else draw)(dice))

    def report(record):
        breaches = judge.breaches(record)
        tally.update(["episodes", judge.outcome(record), *(f"BREACH {b.rule}" for b in breaches)])
        tally["confirmed writes checked"] += len(record["writes"])
        tally[f"begun by {record['mover']}"] += 1
        tally["with a whole capture of the link"] += record["is_captured"]
        tally["second boots tried"] += sum(call["end"] == "third" for call in record["calls"])
        tally["faults"] += len(record["faults"])
        tally["virsh commands"] += len(record["calls"])
        print(f"{tally['episodes']:3} {describe(record['plan'])}: {judge.outcome(record)}")
        for breach in breaches:
            print(f"      BREACH {breach.rule}: {breach.detail}")
        sys.stdout.flush()
        return breaches

    if options.replay:
        for line in open(options.replay):
            report(json.loads(line))
    else:
        print(f"Seed {options.seed}. It fixes the draws, and not the timing.")
    dice, deadline = random.Random(options.seed), time.monotonic() + 60 * options.minutes
    while not options.replay and time.monotonic() < deadline:
        tally["boots"] += 1
        options.logs = options.keep and f"{options.keep}/boot-{tally['boots']}"
        with contextlib.ExitStack() as stack:
            settings = {} if (options.seed + tally["boots"]) % 3 == 0 else SETTINGS
            run = Run(stack, options, tally["boots"] % 2 == 0, settings)
            source, destination = run.hosts
            last = tally["episodes"] + EPISODES_PER_BOOT
            while time.monotonic() < deadline and tally["episodes"] < last:
                while not re.search(options.only, describe(plan := draw_one(dice))):
                    pass
                record = Episode(run, source, destination, plan).play() | dict(boot=tally["boots"])
                if options.keep:
                    os.makedirs(options.keep, exist_ok=True)
                    with open(f"{options.keep}/record.jsonl", "a") as file:
                        print(json.dumps(record), file=file)
                report(record)
                look = record["looks"]["in the end"]
                if not judge.is_at_rest(look) or not record["guest_answers"]:
                    break
                if look["destination"]["qemu"]:
                    source, destination = destination, source

    print("\n" + ", ".join(f"{what} {count:,}" for what, count in sorted(tally.items())))
    return int(any(what.startswith("BREACH") for what in tally))


if __name__ == "__main__":
    run_tool(main)
