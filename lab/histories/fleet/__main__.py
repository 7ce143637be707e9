"""Runs a cell under overlapping faults, and records what its clients send and get back.

Three etcd members, two planners and eight hosts each have a network namespace. Every host has a
real agent, stand-in guests and a reboot agent. judge.py checks the record, and says what is in it.
"""

import argparse
import calendar
import contextlib
import json
import random
import secrets
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet.control_plane import ControlPlane, Planner
from fleet.machine import Machine, fleetlock
from fleet.places import Network
from rig import ApiError, Rig, RigError, run_tool, wait_until
from rig.units import parse_size

from . import judge, selftest

CELL, HOSTS, RACKS, MEMORY = "east", 8, 4, "64MiB"
LIMITS = dict(unplanned_reboots=1, big_vm="24MiB", moves_per_link=2, big_moves_per_link=1)
OUT_PER_CELL, OUT_PER_RACK = 3, 1
AGENT = {"link.rate": "0.1Gbit", "threads.realtime": False, "link.silence": "2s"}
# It only tells a hang from a slow machine.
PATIENCE_S = 300

now = time.monotonic  # The guests' clock.
history = []


def note(event, **details):
    history.append({"event": event, "time": now(), **details})


class Host(Machine):
    holds_grant = False

    def _note(self, event, at_ns=None, **details):
        note(event, host=self.name, **details, **({"time": at_ns / 1e9} if at_ns else {}))

    def ask(self, path):
        for planner in self._planners:
            sent = now()
            status, body = fleetlock(planner, self.host.config, path)
            self._note("fleetlock", path=path, planner=planner, sent=sent, status=status, body=body)
            if status not in (0, 503):
                break
        return status

    def be_reboot_agent(self, dice, stop):
        """It always has a patch. Now and then that fails, and it gives the lock back unused."""

        def insist(path):
            while not stop.wait(0.5):
                if self.ask(path) == 200:
                    return True

        self.place.enter()
        while insist("steady-state") and not stop.wait(dice.uniform(0, 4)) and insist("pre-reboot"):
            self.holds_grant = True
            time.sleep(dice.choice([0, 1, 3, 8, 15]))
            self.holds_grant = False
            if dice.random() < 0.85:
                self.reboot(dice.choice([0, 2, 5]))


class Cell:
    def __init__(self, rig, seed):
        self.rig, self.seed, self.network = rig, seed, Network(rig)
        self.plane = ControlPlane(rig, [CELL], limits=LIMITS, place=self.network.place)
        self.planners, self.etcd, self.hosts = self.plane.planners[CELL], self.plane.etcd, []
        for n in range(HOSTS):
            where = (CELL, f"rack-{n % RACKS}", self.plane.addresses(CELL), MEMORY)
            agent = AGENT if n % 3 else {"link.rate": AGENT["link.rate"]}  # Or the defaults.
            host = Host(rig, f"host-{n}", *where, agent, self.network.place(), ops_per_s=100)
            self.hosts.append(host)
            note("host", host=host.name, rack=host.rack, bytes=parse_size(MEMORY))
            for vm, size in {f"db{n // 3}.{n % 3}": "24MiB", f"web{n}": "12MiB"}.items():
                if n > 0:
                    host.vmms.boot(vm, size)
        self.plane.await_hosts(HOSTS)
        limits = dict(LIMITS, big_vm=parse_size(LIMITS["big_vm"]))
        note("limits", out_per_cell=OUT_PER_CELL, out_per_rack=OUT_PER_RACK, **limits)
        self.calm, self.stop = threading.Event(), threading.Event()

    def dice(self, name):
        return random.Random(f"{self.seed} {name}")

    # The operators.

    def run(self, line, watch_s=None):
        """Runs a command once. A watch is interrupted after that time."""
        command = [self.rig.programs / "pageferry", *line.split(), "--json", "--patience", "8s"]
        sent, pipes = now(), dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        with subprocess.Popen([*command, "--fleet", self.plane.operator_file], **pipes) as cli:
            try:
                output, error = cli.communicate(timeout=watch_s or PATIENCE_S)
            except subprocess.TimeoutExpired:
                cli.send_signal(signal.SIGINT)
                output, error = cli.communicate()
        replies = [reply for reply in map(json.loads, output.splitlines()) if "error" not in reply]
        result = dict(exit=cli.returncode, reply=replies[-1] if replies else None, error=error)
        note("command", line=line, sent=sent, watches=bool(watch_s), **result)
        return result

    def order(self, line):
        """Repeats it until it is confirmed, as the exit code 3 says that one may."""
        sent, deadline = now(), now() + PATIENCE_S
        while (result := self.run(line))["exit"] in (3, 4) and now() < deadline:
            time.sleep(0.5)
        note("order", line=line, sent=sent, **result)
        return result["reply"]

    def look(self):
        while not self.stop.wait(0.5):
            self.run("hosts")
            self.run("rollout status")

    def meddle_with_hosts(self):
        dice = self.dice("hosts")
        while not self.calm.wait(dice.uniform(3, 12)):
            host = dice.choice(self.hosts).name
            self.run(f"drain {host} --dry-run")
            if dice.random() < 0.5:
                self.order(f"drain {host} --detach")
                self.run(f"drain {host}", watch_s=20)
            else:
                self.order(f"cordon {host}")
            self.calm.wait(dice.uniform(2, 15))
            self.order(f"uncordon {host}")

    def rollout_state(self):
        reply = self.run("rollout status")["reply"]
        return reply and not reply["doubt"] and reply.get("rollout", {}).get("state")

    def roll(self):
        """One rollout after another. The last must end once the faults have."""
        dice, number, deadline = self.dice("rollouts"), 0, None
        while not self.calm.is_set():
            start = f"rollout start --detach --name r{(number := number + 1)} --max-failures 100"
            start += f" --max-fault-p99 1h --max-out-per-cell {OUT_PER_CELL}"
            start += f" --max-out-per-rack {OUT_PER_RACK}"
            self.order(start)
            while (state := self.rollout_state()) != "STATE_DONE":
                deadline = deadline or (self.calm.is_set() and now() + PATIENCE_S)
                if deadline and now() > deadline:
                    return note("stuck", status=self.plane.cli("rollout", "status").stdout)
                if state in ("STATE_PAUSED", "STATE_ABORTED", "STATE_UNSPECIFIED"):
                    self.order("rollout resume" if state == "STATE_PAUSED" else start)
                self.run("rollout status --watch", watch_s=dice.uniform(10, 40))
                if not self.calm.is_set() and dice.random() < 0.6:
                    self.order(dice.choice(["rollout pause", "rollout pause", "rollout abort"]))
                    time.sleep(dice.uniform(3, 15))
            self.calm.wait(dice.uniform(0, 15))

    def intrude(self):
        """Tries to move VMs by hand to the hosts that may reboot."""
        dice = self.dice("intruder")
        while not self.calm.wait(2):
            granted = [host for host in self.hosts if host.holds_grant]
            source = dice.choice(self.hosts)
            if not granted or not source.vmms.needed() or not source.power.acquire(False):
                continue
            to, vm, sent = dice.choice(granted), dice.choice([*source.vmms.needed(), ""]), now()
            with contextlib.suppress(ApiError):
                move = source.host.migrate(vm, to.host)
                note("by hand", id=move.id, sent=sent)
                time.sleep(0.5)
                source.host.cancel(move.id)
            source.power.release()

    def accept_if_stopped(self):
        """A cell may stop. With every node back, an operator then tells it to go on."""
        for _ in range(20):
            reply = self.run("hosts")["reply"]
            if not reply or not reply["doubts"]:
                return
            time.sleep(1)
        self.order("accept-intent")


class Faults:
    """Each returns once it has been undone. One of each family may be in force at a time."""

    FAMILIES = {
        "planners": ["kill_planner", "kill_both_planners", "pause_planner"],
        "etcd": ["kill_etcd_leader", "pause_etcd", "restore_etcd", "empty_etcd"],
        "network": ["cut_off_hosts", "cut_off_planner", "split_the_cell"],
        "agents": ["kill_agent", "pause_agent", "empty_disk", "full_disk", "old_disk"],
    }

    def __init__(self, cell):
        self.cell, self._snapshots, self._old_disks = cell, [], {}

    def play(self, until):
        dice = self.cell.dice("faults")
        while now() < until:
            self._back_up(dice)
            families = dice.sample(list(self.FAMILIES), dice.choice([1, 2, 2, 2, 3]))
            names = [dice.choice(self.FAMILIES[family]) for family in families]
            # docs/fleet.md says that no design survives an old etcd together with old disks.
            if "old_disk" in names and {"restore_etcd", "empty_etcd"} & set(names):
                names[names.index("old_disk")] = "empty_disk"
            print(f"{until - now():4.0f} s left: {', '.join(names)}", flush=True)
            with ThreadPoolExecutor() as pool:
                list(pool.map(self._inflict, names, [dice.random() for _ in names]))
            time.sleep(dice.uniform(6, 16))
            self.cell.accept_if_stopped()

    def _inflict(self, name, seed):
        dice = random.Random(seed)
        time.sleep(dice.uniform(0, 3))
        sent = now()
        details = getattr(self, name)(dice, dice.choice([2, 6, 10, 13]))
        note("fault", **{"name": name, "sent": sent, **(details or {})})

    def _back_up(self, dice):
        file = self.cell.rig.directory / f"snapshot-{len(self._snapshots)}"
        if self.cell.plane.etcd_leader().ctl("snapshot", "save", file).returncode == 0:
            self._snapshots.append(file)
        host = dice.choice(self.cell.hosts)
        with contextlib.suppress(OSError):
            files = filter(Path.is_file, host.host.config["state_dir"].rglob("*"))
            self._old_disks[host] = {file: file.read_bytes() for file in files}

    def _planner(self, dice):
        return next(filter(Planner.is_active, self.cell.planners), dice.choice(self.cell.planners))

    def _kill(self, daemon):
        if not daemon.process.alive:
            note("crash", log=daemon.process.log.name, exit=daemon.process.wait())
        daemon.kill()

    def _busy_host(self, dice):
        """One whose move has only just begun, if there is one soon, or else one that may reboot."""
        logs = {host: host.host.log.stat().st_size for host in self.cell.hosts}
        for _ in range(300):
            for host, size in logs.items():
                if host.host.log.stat().st_size > size:
                    if b"under way" in host.host.log.read_bytes()[size:]:
                        return host
            time.sleep(0.01)
        return dice.choice([it for it in self.cell.hosts if it.holds_grant] or self.cell.hosts)

    def kill_planner(self, dice, seconds):
        self._kill(planner := self._planner(dice))
        time.sleep(seconds)
        planner.start()

    def kill_both_planners(self, dice, seconds):
        for planner in self.cell.planners:
            self._kill(planner)
        time.sleep(seconds / 3)
        for planner in self.cell.planners:
            planner.start()

    def pause_planner(self, dice, seconds):
        (planner := self._planner(dice)).pause()
        time.sleep(seconds)
        planner.resume()

    def kill_etcd_leader(self, dice, seconds):
        member = next(filter(lambda it: it.is_leader(), self.cell.etcd), self.cell.etcd[0])
        member.kill()
        time.sleep(seconds)
        member.start()

    def pause_etcd(self, dice, seconds):
        for member in self.cell.etcd:
            member.pause()
        sent = now()
        time.sleep(seconds)
        note("no lease", sent=sent, planners=self.cell.plane.addresses(CELL))
        for member in self.cell.etcd:
            member.resume()

    def _replace_etcd(self, damage):
        for member in self.cell.etcd:
            member.kill()
        for member in self.cell.etcd:
            damage(member)
        for member in self.cell.etcd:
            member.start()

    def restore_etcd(self, dice, seconds):
        snapshot = dice.choice(self._snapshots)
        self._replace_etcd(lambda member: member.restore(snapshot))

    def empty_etcd(self, dice, seconds):
        self._replace_etcd(lambda member: member.wipe())

    def _partition(self, parts, seconds):
        places = [part.place for part in parts]
        self.cell.network.cut_off(places)
        sent = now()
        time.sleep(seconds)
        has_etcd = sum(member in parts for member in self.cell.etcd) >= 2
        alone = [it.address for it in self.cell.planners if (it in parts) != has_etcd]
        note("no lease", sent=sent, planners=alone)
        self.cell.network.heal(places)
        return dict(parts=[place.address for place in places])

    def cut_off_hosts(self, dice, seconds):
        others = dice.sample(self.cell.hosts, dice.choice([0, 2, 7]))
        return self._partition({self._busy_host(dice), *others}, seconds)

    def cut_off_planner(self, dice, seconds):
        return self._partition([self._planner(dice)], seconds)

    def split_the_cell(self, dice, seconds):
        etcd = dice.sample(self.cell.etcd, dice.choice([1, 1, 2]))
        hosts = dice.sample(self.cell.hosts, dice.choice([2, 4]))
        return self._partition([self._planner(dice), *etcd, *hosts], seconds)

    def kill_agent(self, dice, seconds):
        with (host := self._busy_host(dice)).power:
            self._kill(host.host)
            time.sleep(seconds)
            host.host.start()
        return dict(host=host.name)

    def pause_agent(self, dice, seconds):
        with (host := self._busy_host(dice)).power:
            host.host.pause()
            time.sleep(seconds)
            host.host.resume()
        return dict(host=host.name)

    def _restart_with_stalled_vmms(self, host, disk, seconds):
        with contextlib.ExitStack() as stalls:
            with host.power:
                for vmm in host.vmms.needed().values():
                    stalls.enter_context(vmm.stalled())
                self._kill(host.host)
                host.restart_agent(disk)
            time.sleep(seconds)
        return dict(host=host.name)

    def empty_disk(self, dice, seconds):
        return self._restart_with_stalled_vmms(self._busy_host(dice), "empty", seconds)

    def full_disk(self, dice, seconds):
        details = self._restart_with_stalled_vmms(host := self._busy_host(dice), "full", seconds)
        time.sleep(seconds / 2)
        with host.power:
            self._kill(host.host)
            host.host.start()
        return details

    def old_disk(self, dice, seconds):
        host = dice.choice([*self._old_disks] or self.cell.hosts)
        with host.power:
            self._kill(host.host)
            shutil.rmtree(state := host.host.config["state_dir"])
            state.mkdir(mode=0o700)
            for file, content in self._old_disks.get(host, {}).items():
                file.parent.mkdir(exist_ok=True)
                file.write_bytes(content)
            host.host.start()
        return dict(host=host.name)


def boot_afresh(cell, host, vm):
    """It runs nowhere, and all agents answer. So only an open move can call for a word."""
    is_in_doubt = any(
        m.vm == vm and not m.outcome for it in cell.hosts for m in it.host.migrations()
    )
    try:
        host.vmms.boot_afresh(vm, "12MiB")
    except RigError as refusal:
        if not (is_in_doubt and "--not-running-elsewhere" in str(refusal).splitlines()[-1]):
            raise
        host.host.forget_departure(vm)
        host.vmms.boot_afresh(vm, "12MiB")


def lose_a_vm(cell, dice):
    """A drain's move is crashed in postcopy. Whatever follows, that drain has not succeeded."""
    source = dice.choice([host for host in cell.hosts if host.vmms.needed()])
    source.host.set_max_rate(0.001)
    cell.order(f"drain {source.name} --detach")

    def moves():
        return [m for m in source.host.migrations() if m.role == "source" and m.phase == "precopy"]

    move = wait_until(moves, "a move to lose", every=0.1)[0]
    to = next(host for host in cell.hosts if host.name == move.peer)
    source.host.switch_over(move.id)
    wait_until(lambda: move.vm in to.vmms.needed(), "its postcopy")
    time.sleep(dice.choice([0, 2]))
    crashed = dice.choice([[], [to], [source], [source, to], [source, to]])
    reboots, fails_over = dice.random() < 0.3, dice.random() < 0.4
    afresh = dice.choice([None, source, to, dice.choice(cell.hosts)])
    for host in crashed:
        host.host.kill()
        host.host.kill_keepers()
    for host in {to, *crashed}:
        host.vmms.needed()[move.vm].close()
        wait_until(lambda: move.vm not in host.vmms.needed(), "its VMM to go")
    for planner in cell.planners if fails_over else []:
        planner.kill()
        planner.start()
    for host in crashed:
        host.reboot() if reboots else host.host.start()
    time.sleep(dice.choice([0, 6]))
    if afresh and not any(move.vm in host.vmms.needed() for host in cell.hosts):
        boot_afresh(cell, afresh, move.vm)
    source.host.set_max_rate(0)
    time.sleep(3)
    answer = cell.order(f"drain {source.name} --deadline 15s")
    how = dict(crashed=[host.name for host in crashed], reboots=reboots, fails_over=fails_over)
    how |= dict(to=to.name, afresh=afresh and afresh.name)
    note("loss", vm=move.vm, host=source.name, how=how, reply=answer)
    for host in (source, to):
        for stuck in (m for m in host.host.migrations() if not m.outcome):
            with contextlib.suppress(ApiError):
                host.host.abandon(stuck.id)
    cell.order(f"uncordon {source.name}")


def lose_vms(cell, count):
    def give_the_lock_back(host):
        host.place.enter()
        wait_until(lambda: host.ask("steady-state") == 200, "a planner", every=0.5)

    note("losses begin")
    for planner in cell.planners:
        planner.start()
    for host in cell.hosts:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(give_the_lock_back, host).result()
    for number in range(count):
        lose_a_vm(cell, cell.dice(f"loss {number}"))


def note_moves(host):
    """The logs outlast a disk that is emptied."""
    boot = time.time() - now()
    for line in host.host.log.read_text(errors="replace").splitlines():
        with contextlib.suppress(ValueError):
            entry = json.loads(line)
            if entry["event"] in ("migration under way", "migration ended"):
                second, fraction = entry["time"].rstrip("Z").split(".")
                wall = calendar.timegm(time.strptime(second, "%Y-%m-%dT%H:%M:%S"))
                fields = {key: entry[key] for key in ("id", "vm", "role", "peer", "outcome")}
                note(
                    entry["event"],
                    host=host.name,
                    **fields,
                    time=wall + float(f".{fraction}") - boot,
                )


def record(rig, options):
    cell = Cell(rig, options.seed)
    pool = ThreadPoolExecutor(HOSTS + 4)
    try:
        background = [pool.submit(cell.look)]
        background += [
            pool.submit(h.be_reboot_agent, cell.dice(h.name), cell.stop) for h in cell.hosts
        ]
        clients = [pool.submit(it) for it in (cell.roll, cell.meddle_with_hosts, cell.intrude)]
        Faults(cell).play(now() + 60 * options.minutes)
        print("The faults are over. The latest rollout has to end.", flush=True)
        cell.calm.set()
        while not all(client.done() for client in clients):
            cell.accept_if_stopped()
            time.sleep(3)
    finally:
        cell.calm.set()
        cell.stop.set()
    for task in clients + background:
        task.result()

    for daemon in cell.planners + [host.host for host in cell.hosts]:
        if not daemon.process.alive:
            note("crash", log=daemon.process.log.name, exit=daemon.process.wait())
    for planner in cell.planners:
        planner.kill()
    time.sleep(3)

    def moves():
        return [m for it in cell.hosts for m in it.host.migrations() if m.phase and not m.outcome]

    try:
        wait_until(lambda: not moves(), "the last moves", every=1)
    except RigError:
        note("stuck", status=str([(m.vm, m.phase, m.waiting_for) for m in moves()]))
    time.sleep(1)
    for host in cell.hosts:
        host.verify()
        note_moves(host)
    lose_vms(cell, options.losses)


def main():
    parser = argparse.ArgumentParser("./dev histories fleet", description=__doc__)
    parser.add_argument("--minutes", type=float, default=5, help="of faults [5]")
    parser.add_argument("--losses", type=int, default=6, help="VMs that are crashed at the end [6]")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32), help="[a new one]")
    parser.add_argument(
        "--keep", type=Path, metavar="DIR", help="keep the record and the logs there"
    )
    parser.add_argument("--replay", type=Path, metavar="FILE", help="only check this record")
    parser.add_argument("--self-test", action="store_true", help="show that each check can fail")
    options = parser.parse_args()
    conclude = selftest.run if options.self_test else judge.report
    if options.self_test:
        options.minutes, options.losses = 0.2, 0
    if options.replay:
        return conclude([json.loads(line) for line in options.replay.open()])

    print(f"Seed {options.seed}. It fixes the draws, and not the timing.", flush=True)
    with Rig(keep_logs=options.keep) as rig:
        try:
            record(rig, options)
        finally:
            (rig.directory / "record.log").write_text(
                "".join(json.dumps(e) + "\n" for e in history)
            )
    return conclude(history)


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    run_tool(main)
