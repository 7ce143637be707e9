"""One episode: a few hosts, and VMs that keep moving among them under faults.

It is a process of its own, in namespaces of its own, and its one argument is main()'s, in JSON.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rig.storage import TROUBLES, Storage

from .draws import BIG_SHAPES, draw_setting, draw_vm
from .move import COPYING, PATIENCE, REFUSED, Move
from .world import Host, World, now, until


class Vm:
    numbers = iter(range(1, 1 << 30))

    def __init__(self, world, rnd, setting, name, plant):
        self.world, self.rnd, self.setting, self.name, self.plant = world, rnd, setting, name, plant
        self.spec = draw_vm(rnd, setting) | (
            dict(log=1, lazy=0, ticket=0, hot_percent=100, thin=0, think_us=200, vcpus=4)
            if plant
            else {}
        )
        self.watchers, self.moves_to, self.cleaning = [], {}, {}
        self.move = self.abandoned = None
        self.past = []
        lines = [f"region {size} {page}" for size, page in self.spec["regions"]] + [
            f"{k} {v}" for k, v in self.spec.items() if k != "regions"
        ]
        (world.scratch / f"{name}.spec").write_text("\n".join(lines))
        self.is_fenced, self.variables = False, {}
        if setting["shape"] == "supervised":
            self.storage = Storage(world.scratch / f"storage-{name}", rnd.choice(TROUBLES))
            if rnd.random() < 0.6:
                self.is_fenced = True
                self.variables = self.storage.variables | {"PAGEFERRY_FENCE": self.storage.folder}
        world.note("vm", vm=name, is_fenced=self.is_fenced, **self.spec)
        world.vms[name] = self

    def start(self, host, how, folder=None):
        programs = self.world.draw_programs()
        environment = os.environ | {
            **self.variables,
            "LD_LIBRARY_PATH": str(programs.parent / "lib"),
            "PAGEFERRY_VM": self.name,
            "PAGEFERRY_VMM_SOCKET": f"{host.home}/vmm",
        }
        with open(self.world.folder / "vmms.log", "a") as log:
            process = subprocess.Popen(
                [self.world.guest_program, folder or self.world.scratch, host.name, how],
                env=environment,
                stderr=log,
            )
        self.world.spawn(process.wait, joined=False)
        if programs != self.world.programs:
            self.world.note("old_library", g=process.pid)
        guest = until(lambda: self.world.guests.get(process.pid), 60, 0.001)
        until(lambda: guest.has("attached") or not guest.alive, 300, 0.002)
        return guest

    def boot_a_namesake(self, host):
        """It has memory of its own, so the old copy's stays right."""
        folder = Path(tempfile.mkdtemp(dir=self.world.scratch))
        for name in ("control", f"{self.name}.spec"):
            (folder / name).symlink_to(self.world.scratch / name)
        guest = self.start(host, "boot", folder)
        shutil.rmtree(folder)
        return guest

    def greet(self, guest, incoming):
        if incoming:
            move = self.moves_to[guest.host]
            self.world.note("vmm_for", g=guest.pid, move=move.number)
            move.waiting.append(guest)
            # One load fails. A VMM that takes the place of that one is sound.
            has_failed = move.there("return", name="load", failed=1)
            for plant in move.plants["to"]:
                if not (has_failed and plant[:2] == ("fail", "load")):
                    guest.say(*plant)
        guest.say("go")

    def state_at(self, host, guest):
        vms = host.ask(
            "list",
            "--vms",
            keep=lambda answer: {"vms": {vm["pid"]: vm["state"] for vm in answer["vms"]}},
        )[1].get("vms", [])
        return next((vm["state"] for vm in vms if vm["pid"] == guest.pid), None)

    def live(self, deadline):
        self.guest = self.start(self.rnd.choice(self.world.hosts), "boot")
        if not self.guest.alive:
            return time.sleep(1)
        while now() < deadline and self.move_once() and self.rnd.random() > 0.04:
            pass
        for thread in self.cleaning.values():
            thread.join()
        if self.move and self.guest and self.guest.alive and not self.guest.doomed:
            self.move.expect(
                "listed_as_running",
                lambda: self.state_at(self.guest.host, self.guest) == "STATE_RUNNING",
                0.2,
            )
        for guest in list(self.world.guests.values()):
            if guest.vm == self.name:
                guest.end("done")
        (self.world.scratch / f"{self.name}.truth").unlink(missing_ok=True)

    def move_once(self):
        to = self.rnd.choice([host for host in self.world.hosts if host is not self.guest.host])
        if to in self.cleaning:
            self.cleaning.pop(to).join()
        move = self.move = self.moves_to[to] = Move(self, next(Vm.numbers), to)
        move.decided = False
        move.run()
        arrived = move.there("ended", ending="arrived")
        if move.managed:
            for manager in move.managers if move.decided else []:
                manager.join()  # Or its claim would replace the orders of the next move.
            (arrived or self.guest).say("steer")
            # If a refused order begins after all, what follows would be taken for the next move.
            if move.here("phase", request=move.number, phase=REFUSED) and until(
                lambda: move.here("phase", request=move.number, phase=COPYING), 1
            ):
                self.guest = None
                return False
        is_lost = move.id and move.decided and not (arrived or move.here("ended", ending="stayed"))
        if is_lost and not self.plant and self.rnd.random() < 0.8 and move.may_be_booted_afresh():
            return self.boot_afresh(move)
        cleaning = self.cleaning[self.guest.host if arrived else to] = self.world.spawn(
            move.clean_up
        )
        # Now and then the next move begins before the other host has heard how this one ended.
        if (
            self.setting["shape"] in BIG_SHAPES
            or move.was_harmed()
            or move.taken_over
            or self.rnd.random() < 0.7
        ):
            cleaning.join()
        if arrived and move.here("ended", ending="stayed"):
            self.guest = None
            return False
        self.guest = guest = arrived or (
            self.guest if move.decided and not move.there("call", name="resume") else None
        )
        if not guest or not guest.alive or guest.doomed or guest.has("ended", ending="discarded"):
            self.guest = None
            return False
        if self.plant in ("flip", "run"):
            guest.say("flip") if self.plant == "flip" else self.run_a_second_copy()
        since = len(guest.events)
        self.world.note("verify", g=guest.pid, move=move.number)
        guest.say("verify")
        answer = move.expect(
            "verified", lambda: guest.has("verified", since) or not guest.alive
        ) and guest.has("verified", since)
        return answer and answer["runs"] and not answer["wrongs"] and not self.plant

    def boot_afresh(self, move):
        """Under its old name, on any host, and before the hosts of its last move have tidied up."""
        host = self.rnd.choice(self.world.hosts)
        if host in self.cleaning:
            self.cleaning.pop(host).join()
        move.is_booted_afresh = True
        for guest in move.waiting:
            if guest.host is host:
                guest.end("done")
        self.world.note("booted_afresh", move=move.number, host=host.name)

        def boot():
            with open(self.world.scratch / f"{self.name}.truth", "r+b") as truth:
                truth.write(bytes(8))  # Who runs it.
            self.guest = self.start(host, "boot")
            refusal = self.guest.has("refused")
            if refusal and "--not-running-elsewhere" in refusal["reason"]:
                self.world.note("word_needed", move=move.number, host=host.name, g=self.guest.pid)
                host.ask("abandon", self.name, "--not-running-elsewhere")
            elif refusal and host is move.source and move.keeps_the_only_copy():
                move.ask(host, "abandon", move.id, "--yes")
            return not refusal

        move.expect("boots_afresh", boot, 0.2)
        # As for the next move. The old copy must not take it.
        if host is not move.to and move.lacks_a_vmm():
            self.start(move.to, "incoming")
            time.sleep(1.5)
        cleaning = self.world.spawn(move.clean_up)
        for used in {move.source, move.to, *move.former, move.detour or move.to}:
            self.cleaning[used] = cleaning
        return self.guest.alive

    def run_a_second_copy(self):
        host = next(host for host in self.world.hosts if host is not self.guest.host)
        self.cleaning.pop(host).join()
        self.moves_to[host] = self.move
        self.start(host, "incoming").say("run")
        time.sleep(0.3)


def main(folder, programs, released, seed, seconds, shape, plant, forced, cores):
    rnd = random.Random(seed)
    setting = draw_setting(rnd, shape)
    for key, value in forced.items():
        (setting["config"] if "." in key or key == "launcher" else setting)[key] = value
    if plant:
        setting |= dict(vms=1, hosts=2, realtime_cores=0, impatient=False, mtu=1500)
        setting["config"] |= {
            "launcher": False,
            "migration.peer_timeout": "200s",
            "migration.pause_timeout": "200s",
        }
    world = World(folder, programs, released)
    world.vms = {}
    world.on_hello = lambda guest, incoming: world.vms[guest.vm].greet(guest, incoming)
    world.note("episode", seed=seed, plant=plant, unix=time.time(), **setting)
    for index in range(setting["hosts"]):
        config = dict(setting["config"])
        if count := setting["realtime_cores"]:
            config |= {
                "threads.realtime": True,
                "threads.cpus": ",".join(map(str, rnd.sample(cores, min(count, len(cores))))),
            }
        host = Host(world, index, config, ["--insecure-no-tls"] * setting["plain"], setting["mbit"])
        host.lay_path(setting["delay_ms"], setting["mtu"])
        assert until(host.answers, 60), "an agent does not start"
        world.spawn(host.keep_watching, joined=False)
    deadline = now() + seconds

    def keep_one_vm(slot, rnd):
        for generation in range(1 if plant else 1000):
            if now() < deadline:
                Vm(
                    world, random.Random(rnd.random()), setting, f"vm{slot}-{generation}", plant
                ).live(deadline)

    for thread in [
        world.spawn(keep_one_vm, slot, random.Random(rnd.random()))
        for slot in range(setting["vms"])
    ]:
        thread.join()
    for guest in list(world.guests.values()):
        guest.end("done")
    for host in world.hosts:
        freed = until(lambda: not host.memory_held(), 5 if plant else PATIENCE, 0.1)
        world.note("memory_freed", host=host.name, done=freed, held=sorted(host.memory_held()))
        if not freed and not plant:
            world.dump("memory", [])
        host.ask("list")
    time.sleep(0.5)
    for watcher in [watcher for vm in world.vms.values() for watcher in vm.watchers]:
        with contextlib.suppress(OSError):
            watcher.send_signal(signal.SIGINT)
    for thread in world.threads:
        thread.join(20)
    world.over = True
    for host in world.hosts:
        host.restart(signal.SIGTERM, wait=False)
    world.note("episode_over")
    os._exit(0)


if __name__ == "__main__":
    main(**json.loads(sys.argv[1]))
