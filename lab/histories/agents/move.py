"""One move, with its operator and its faults.

It judges nothing. Where a promise says that something will happen, it waits and records if it did.
"""

import random
import re
import signal
import subprocess
import threading
import time

from rig import keepers

from . import moments, supervisor
from .draws import AIMS, BIG_SHAPES, FAULTS, OPENING_AIMS, SUPERVISED_AIMS, UNSEEN_AIMS, WIDOW_AIMS
from .draws import FAST_AIMS, PEAK_AIMS
from .world import last_json, now, until

ENDLESS = 1_000_000
# Waits are not tight: all faults are first stopped and healed, and then this long is allowed.
PATIENCE = 75
WANT_VM, ALLOW_POSTCOPY, START_POSTCOPY, ALLOW_THROTTLE = 1, 2, 4, 8
REFUSED, COPYING, OFFERED = 1, 2, 3
OF_BOTH_HOSTS = """kill_both cut reset loss damage outage abandon_in_a_cut small_packets
    widow_in_a_cut widow_and_lose_the_other lose_both_in_a_cut widow_and_abandon
    lose_as_it_is_to_stay outlive_a_retry cancel_and_die leave_a_copy_behind""".split()
OF_BOTH_HOSTS += supervisor.FAULTS


class Move:
    def __init__(self, vm, number, to):
        self.vm, self.world, self.rnd, self.number = (
            vm,
            vm.world,
            random.Random(vm.rnd.random()),
            number,
        )
        self.leaving, self.since, self.source, self.to = (
            vm.guest,
            len(vm.guest.events),
            vm.guest.host,
            to,
        )
        self.waiting, self.id, self.threads, self.orders = [], None, [], 0
        self.is_given_up, self.managers = False, []
        self.is_abandoned = self.is_booted_afresh = False
        self.former, self.detour, self.needs_a_detour = [], None, False
        self.began_unix_ms = int(time.time() * 1000)
        self.managed, self.rate_lock, self.capped, self.taken_over = (
            bool(vm.spec["ticket"]),
            threading.Lock(),
            False,
            False,
        )
        rnd, big = self.rnd, vm.setting["shape"] in BIG_SHAPES
        self.passes = rnd.choice([None] * (10 if big else 4) + [0, 0, 1, 2, 5, ENDLESS])
        passes, self.aims = rnd.choice(AIMS) if rnd.random() < 0.3 and not vm.plant else ("any", [])
        opens = rnd.random() < (0.8 if vm.setting["shape"] == "opened" else 0.05) and not vm.plant
        passes, self.aims = rnd.choice(OPENING_AIMS) if opens else (passes, self.aims)
        if vm.setting["shape"] == "widows" and not opens and rnd.random() < 0.7:
            passes, self.aims = rnd.choice(WIDOW_AIMS)
        if vm.setting["shape"] == "unseen" and not opens:
            passes, self.aims = rnd.choice(UNSEEN_AIMS)
        if vm.setting["shape"] == "supervised":
            passes, self.aims = rnd.choice(SUPERVISED_AIMS)
        if aims := dict(peak=PEAK_AIMS, fast=FAST_AIMS).get(vm.setting["shape"]):
            passes, self.aims = rnd.choice(aims)
        if vm.setting["shape"] == "turns" and rnd.random() < 0.8:
            passes = None  # A move that is told its passes waits for no turn.
        self.passes = self.passes if passes == "any" else passes
        self.options = ["--precopy-passes", self.passes] if self.passes is not None else []
        for chance, more in (
            (0.2, ["--lend-pages"]),
            (0.1, ["--verify"]),
            (0.2, ["--max-rate", rnd.choice(["100Mbit", "600Mbit"])]),
            (
                0.25,
                ["--max-postcopy", rnd.choice(["0s", "20ms"]), "--give-up-after", "5s"]
                + ["--no-throttle"] * (rnd.random() < 0.2),
            ),
        ):
            self.options += more if rnd.random() < chance else []
        if opens:
            self.options = []
        if passes == 0:  # So that postcopy lasts.
            self.options = ["--precopy-passes", 0, "--max-rate", "1Mbit"] + ["--lend-pages"] * (
                "--lend-pages" in self.options
            )
        self.capped = "--max-rate" in self.options
        if self.managed:
            self.options, self.passes, self.capped = [], None, False
            self.orders = rnd.choice(
                [
                    0,
                    ALLOW_THROTTLE,
                    ALLOW_POSTCOPY,
                    ALLOW_POSTCOPY | START_POSTCOPY,
                    ALLOW_POSTCOPY | ALLOW_THROTTLE,
                ]
            )
            self.downtime = rnd.choice([30, 300])
        self.plants = {name: [] for name in ("source", "to")}
        for side, name in (
            ("source", "pause"),
            ("source", "save"),
            ("to", "load"),
            ("to", "resume"),
        ):
            if rnd.random() < 0.25:
                self.plants[side].append(("slow", name, rnd.choice([5, 30, 300])))
            if rnd.random() < 0.02:
                self.plants[side].append(
                    ("fail", name, rnd.choice([1, 2]) if name == "resume" else 1)
                )
        if rnd.random() < 0.1:
            self.plants["source"].append(("fail", "resume", rnd.choice([1, 2])))
        if any(kind.startswith("widow") for _, kind, _ in self.aims):
            self.plants["to"] += [("fail", "load", 1)] * (rnd.random() < 0.2)
        for moment in {moment for moment, _, _ in self.aims} & {"pause", "save", "load"}:
            self.plants["to" if moment == "load" else "source"].append(("slow", moment, 30))
        is_widowed = any(
            re.search("lose|outlive|unseen|die|behind", kind) for _, kind, _ in self.aims
        )
        self.plants["to"] += [("slow", "load", 400)] * (opens or is_widowed)
        self.plants["to"] += [("lent_to",)] * ("--lend-pages" in self.options)
        if vm.plant:
            self.options, self.passes, self.capped, self.plants = (
                ["--precopy-passes", 2],
                2,
                False,
                dict(source=[("hide",)] * (vm.plant == "hide"), to=[]),
            )

    # ---- What the VMMs have said.

    def here(self, what, **fields):
        return self.leaving.has(what, self.since, **fields)

    def there(self, what, **fields):
        return next((guest for guest in self.waiting if guest.has(what, **fields)), None)

    def is_decided(self):
        """Whether it is clear who has the VM, if anyone."""
        runner = self.there("call", name="resume")
        if runner:
            return bool(runner.has("ended") or not runner.alive)
        if self.here("ended", ending="stayed") or (
            self.managed and self.here("phase", request=self.number, phase=REFUSED)
        ):
            return True
        if self.leaving.alive or (self.is_widowed() and not self.is_given_up):
            return False
        return not any(g.alive and g.has("call", name="load") for g in self.waiting)

    def is_widowed(self):
        """The source's VMM has gone after it saved the VM, so its agent may have the only copy."""
        return not self.leaving.alive and self.here("return", name="save", failed=0)

    def was_harmed(self):
        return (
            any(guest.doomed for guest in [self.leaving, *self.waiting])
            or self.vm.abandoned == self.number
        )

    def ask(self, host, *words, **more):
        code, answer = host.ask(*words, move=self.number, **more)
        self.is_abandoned |= words[0] == "abandon" and code == 0
        return code, answer

    def expect(self, what, condition, step=0.005, help=None):
        """Waits for something that is promised, in the end with all faults healed."""
        began = now()
        if not (done := until(condition, 1.5 if self.was_harmed() else 10, step)):
            with self.world.calm():
                deadline = now() + (5 if self.vm.plant else PATIENCE)
                while not (done := until(condition, 1, max(step, 0.02))) and now() < deadline:
                    if help:
                        help()
                if not done:
                    for host in (self.source, self.to):
                        self.ask(host, "status", self.id or self.vm.name)
                    self.world.note("overdue", what=what, move=self.number)
                    if not self.vm.plant:
                        self.world.dump(f"move-{self.number}", [self.leaving, *self.waiting])
        self.world.note(
            "waited", what=what, move=self.number, done=bool(done), seconds=round(now() - began, 2)
        )
        return done

    # ---- The operator.

    def run(self):
        self.world.note(
            "move",
            move=self.number,
            vm=self.vm.name,
            g=self.leaving.pid,
            source=self.source.name,
            to=self.to.name,
            options=list(map(str, self.options)),
            orders=self.orders,
            managed=self.managed,
        )
        self.leaving.say("calm")
        for plant in self.plants["source"]:
            self.leaving.say(*plant)
        if (
            self.managed or not self.vm.setting["config"]["launcher"] or self.rnd.random() < 0.3
        ) and not self.start_vmm(self.to):
            return self.world.note("move_over", move=self.number, begun=False)
        begun = self.begin_as_manager() if self.managed else self.begin()
        if begun:
            self.tending = self.world.spawn(self.tend_the_only_copy)
        if begun and self.id:
            self.do_harm()
        if begun:
            self.let_it_end()
        self.world.note("move_over", move=self.number, begun=bool(begun))

    def tend_the_only_copy(self):
        """While the source has it, the destination is given a VMM for it, and another try."""
        until(lambda: self.is_widowed() or self.is_decided() or self.vm.move is not self, 600, 0.05)
        heard = now()
        while self.is_widowed() and not self.is_decided() and not self.is_given_up:
            code, status = self.ask(self.source, "status", self.id or self.vm.name)
            phase = status.get("phase")
            if code != 4 and phase != "PHASE_UNSPECIFIED":
                heard = now()
            if phase == "PHASE_ENDED" or now() > heard + 5:
                self.is_given_up = True
            elif self.detour and phase and status.get("peer") == self.detour.name:
                self.follow_detour()
            elif "retry" in status.get("waiting_for", "") and self.may_take_a_detour():
                route = ["--to", self.detour.ip, "--destination-name", self.detour.name]
                words = ["retry", status["id"], "--not-started-elsewhere", *route]
                code, answer = self.ask(self.source, *words)
                if code == 0:
                    self.follow_detour()
                elif "retry with" in answer.get("error", ""):  # The first host has the VM.
                    self.ask(self.source, "retry", status["id"], "--not-started-elsewhere")
                    self.detour = None
            elif phase and self.lacks_a_vmm():
                self.start_claimed_vmm(self.to)
            elif "retry" in status.get("waiting_for", ""):
                self.ask(self.source, "retry", status["id"], "--not-started-elsewhere")
            time.sleep(0.2)

    def may_take_a_detour(self):
        """Chooses another host, and mostly has a VMM wait there. One may still wait at the old."""
        used = [self.source, self.to, *self.former]
        others = [host for host in self.world.hosts if host not in used]
        if not self.detour and others and (self.rnd.random() < 0.3 or self.needs_a_detour):
            self.detour = self.rnd.choice(others)
            if self.detour in self.vm.cleaning:
                self.vm.cleaning.pop(self.detour).join()
            self.vm.moves_to[self.detour] = self
            if self.rnd.random() < 0.7:
                self.start_claimed_vmm(self.detour)
        return self.detour

    def follow_detour(self):
        self.former.append(self.to)
        self.to, self.detour = self.detour, None
        self.world.note("detour", move=self.number, to=self.to.name)

    def start_claimed_vmm(self, host):
        if self.start_vmm(host) and self.managed:
            self.managers.append(self.world.spawn(self.claim, self.waiting[-1]))

    def lacks_a_vmm(self):
        tried = [guest for guest in self.waiting if guest.has("attached")]
        return len(tried) < 10 and not any(
            guest.host is self.to and guest.alive and not guest.has("return", name="load", failed=1)
            for guest in self.waiting
        )

    def claim(self, guest):
        guest.say("steer", 0)
        until(lambda: guest.has("phase", phase=OFFERED) or self.is_decided(), 600, 0.01)
        if guest.has("phase", phase=OFFERED):
            guest.say("steer", WANT_VM)

    def start_vmm(self, host):
        for _ in range(200):
            guest = self.vm.start(host, "incoming")
            if guest.has("attached"):
                return True
            time.sleep(0.2)

    def begin(self):
        watches = self.rnd.random() < 0.5
        words = [
            "migrate",
            self.vm.name,
            "--to",
            self.to.ip,
            "--destination-name",
            self.to.name,
            *self.options,
        ]
        unsure = False

        def attempt():
            nonlocal unsure
            if unsure:  # The order may have been carried out all the same.
                state = self.vm.state_at(self.source, self.leaving)
                listed = self.source.ask("list")[1].get("migrations", [])
                self.id = self.id_among(listed)
                if self.id or self.here("ended") or self.here("call", name="pause"):
                    return True
                if state != "STATE_RUNNING":
                    return False
            code, answer = (
                self.watch(self.source, words)
                if watches
                else self.ask(self.source, *words, "--detach")
            )
            self.id = answer.get("id")
            unsure |= code not in (0, 4, 5) and "cannot reach" not in answer.get("error", "")
            return self.id

        begun = self.expect("begins", attempt, 0.1)
        self.learn_id()
        return begun

    def id_among(self, listed):
        ours = (m for m in listed if (m["vm"], m["role"]) == (self.vm.name, "ROLE_SOURCE"))
        return next(
            (m["id"] for m in ours if int(m["started_unix_ms"]) >= self.began_unix_ms), None
        )

    def learn_id(self):
        self.world.note("move_id", move=self.number, id=self.id)

    def watch(self, host, words):
        """Returns the first line's answer, and records the exit when it comes."""
        words, began = [*words, "--patience", "5min"], now()
        process = subprocess.Popen(
            host.command(*words), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        first = process.stdout.readline()

        def finish():
            answer = last_json(first + process.stdout.read())
            host.record(words, began, process.wait(), answer, self.number, {"watched": True})

        self.vm.watchers.append(process)
        if "id" in last_json(first):
            self.world.spawn(finish)
            return 0, last_json(first)
        finish()
        return process.returncode, last_json(first)

    def steer(self, more=0, downtime=None):
        with self.rate_lock:
            self.orders, self.downtime = self.orders | more, downtime or self.downtime
            self.leaving.say("steer", self.orders, self.number, self.downtime, 0, self.to.ip)

    def begin_as_manager(self):
        arriving = self.waiting[-1]
        arriving.say("steer", 0)
        self.steer()
        if not self.expect("begins", lambda: self.here("phase", request=self.number)):
            return False
        if not self.here("phase", request=self.number, phase=REFUSED):
            self.id = until(
                lambda: self.id_among(self.source.ask("list")[1].get("migrations", [])), 5, 0.1
            )
        self.learn_id()
        races, lag = self.rnd.random() < 0.2, self.rnd.random() * self.rnd.choice([0.002, 0.3])

        def manage():
            late = now() + 8
            while (
                not arriving.has("phase", phase=OFFERED)
                and not self.is_decided()
                and arriving.alive
                and not self.world.over
            ):
                if now() > late:
                    late = float("inf")
                    self.steer(
                        ALLOW_POSTCOPY | START_POSTCOPY
                    ) if self.rnd.random() < 0.5 else self.steer(downtime=60_000)
                time.sleep(0.002)
            if arriving.has("phase", phase=OFFERED):
                if races and self.vm.move is self:
                    self.steer(WANT_VM)
                time.sleep(lag / 100 if races else lag)
                arriving.say("steer", WANT_VM)

        self.managers.append(self.world.spawn(manage))
        return True

    def set_rate(self, rate):
        with self.rate_lock:
            self.capped = True
            code = self.ask(self.source, "max-rate", rate, self.id)[0]
            self.capped = rate != "none" or code != 0

    def let_it_end(self):
        for thread in self.threads:
            thread.join()
        # The operator gives each order until it is taken, and then counts on it.
        if self.id is None and not self.managed:
            until(self.is_decided, 5)
        target = self.id or self.vm.name
        orders = [["max-rate", "none", target]] * self.capped + [["postcopy", target]] * (
            self.passes == ENDLESS
        )
        for words in orders:
            until(
                lambda: self.is_decided() or self.ask(self.source, *words)[0] == 0,
                10 if self.was_harmed() else 60,
                0.1,
            )
        self.decided = self.expect("ends", self.is_decided, help=self.follow_runbook)
        if (
            not self.decided
            and self.passes == ENDLESS
            and self.ask(self.source, "postcopy", target)[0] == 0
        ):
            self.world.note(
                "waited",
                what="ends_after_second_order",
                move=self.number,
                done=bool(until(self.is_decided, 60)),
            )

    def follow_runbook(self):
        """After a VMM was destroyed, or the other host was told to give up."""
        self.id = self.id or self.id_among(self.source.ask("list")[1].get("migrations", []))
        if not self.was_harmed() or not self.id:
            return
        self.helped = getattr(self, "helped", 0) + 1
        stuck = [
            host
            for host in (self.to, self.source)
            if self.ask(host, "status", self.id)[1].get("waiting_for")
        ]
        if (
            not (self.leaving.alive or self.is_booted_afresh)
            and self.to in stuck
            and self.ask(self.to, "take-over", self.id, "--source-is-powered-off")[0] == 0
        ):
            return
        # A destination that has lost power cannot promise that it never ran the VM, but we can.
        loaders = [guest for guest in self.waiting if guest.has("call", name="load")]
        if (
            self.is_widowed()
            and self.helped > 2
            and not (self.there("call", name="resume") or self.is_booted_afresh)
            and not any(guest.alive for guest in loaders)
            and re.search(
                "no record|take-back",
                self.ask(self.source, "status", self.id)[1].get("waiting_for", ""),
            )
            and self.ask(self.source, "take-back", self.id, "--destination-is-powered-off")[0] == 0
        ):
            self.helped = 0
            return
        # In precopy a source waits on past its timeout, while that peer takes up its other moves.
        # And a whole offer has no timeout, so a manager whose destination has gone keeps the VM.
        is_deserted = (
            self.managed and self.helped == 6 and not any(guest.alive for guest in self.waiting)
        )
        if is_deserted or (self.helped == 35 and not self.here("call", name="pause")):
            self.order("cancel", self.source)
        # Nobody gives a VM up in haste while the source may still have all of it.
        for host in stuck if self.helped > (8 if self.is_widowed() else 2) else []:
            self.world.note("despaired", move=self.number)
            if (
                self.ask(host, "abandon", self.id, "--yes")[0] == 5
                and self.managed
                and host is self.to
                and self.helped > 14
            ):
                for guest in self.waiting:
                    guest.end("fault")

    def keeps_the_only_copy(self):
        """The source does, though the destination was abandoned, and boots none until it is too."""
        status = self.ask(self.source, "status", self.id)[1]
        return self.is_abandoned and "only copy" in status.get("waiting_for", "")

    def may_be_booted_afresh(self):
        """A host has called the VM lost or given it up, and no VMM is left that has had it."""
        self.is_given_up = True
        self.tending.join()
        holders = [self.leaving] + [g for g in self.waiting if g.has("call", name="load")]
        if not until(lambda: not any(guest.alive for guest in holders), 1):
            return False
        answers = (self.ask(host, "status", self.id)[1] for host in (self.source, self.to))
        return self.is_abandoned or any(a.get("outcome") == "OUTCOME_LOST" for a in answers)

    def clean_up(self):
        """Sees that the side which does not have the VM lets go."""
        arrived = self.there("ended", ending="arrived")
        if arrived and self.leaving.alive and not self.here("ended", ending="stayed"):
            self.expect(
                "source_lets_go",
                lambda: not self.leaving.alive or self.here("ended", ending="stayed"),
                help=self.follow_runbook,
            )
        if self.taken_over and arrived and self.here("ended", ending="stayed"):
            self.expect(
                "says_runs_twice",
                lambda: self.ask(self.source, "status", self.id)[1].get("runs_twice", True),
                0.2,
            )
        for guest in self.waiting:
            if guest is not arrived and guest.alive:

                def is_free():
                    is_over = not guest.alive or guest.has("ended")
                    return is_over or self.vm.state_at(guest.host, guest) == "STATE_WAITING"

                self.expect("destination_lets_go", is_free, 0.2, help=self.follow_runbook)
                until(lambda: not guest.alive or not guest.has("ended"), 5)
                guest.end("done")
        if not self.id:
            return

        def is_over(host):
            code, status = self.ask(host, "status", self.id)
            return code == 4 or status.get("phase") in ("PHASE_ENDED", "PHASE_UNSPECIFIED")

        if not self.here("ended", ending="stayed"):
            if not self.here("ended"):
                self.expect(
                    "source_ends",
                    lambda: self.here("ended") or (not self.leaving.alive and is_over(self.source)),
                    0.2,
                    help=self.follow_runbook,
                )
            if not self.here("ended", ending="stayed"):
                self.leaving.end("done")
        self.expect("destination_ends", lambda: is_over(self.to), 0.2, help=self.follow_runbook)
        for host in self.former:
            self.expect("destination_left_ends", lambda: is_over(host), 0.2)
        self.vm.past.append(self)
        self.world.spawn(self.look)

    def look(self):
        def keep(answer):
            parts = {
                part["cause"]: part["ms"] for part in answer.get("blackout", {}).get("parts", [])
            }
            return dict(
                missing=[gap["cause"] for gap in answer["missing"]],
                blackout=parts,
                blackout_ms=answer.get("blackout", {}).get("total_ms"),
                decisions=[passes["decision"] for passes in answer["passes"]],
                headline=answer["headline"],
            )

        for host in (self.source, self.to):
            self.ask(host, "status", self.id)
            self.ask(
                host,
                "explain",
                self.id,
                *["--trace", "/dev/null"] * (self.rnd.random() < 0.3),
                keep=keep,
            )
        self.ask(self.rnd.choice([self.source, self.to]), "report", self.id)

    # ---- Faults.

    def do_harm(self):
        rnd, setting = self.rnd, self.vm.setting
        if self.vm.plant == "stop":
            self.to.agent.send_signal(signal.SIGSTOP)
            threading.Timer(45, self.to.agent.send_signal, [signal.SIGCONT]).start()
        if self.vm.plant or (rnd.random() > setting["harm"] and not self.aims):
            return
        if rnd.random() < 0.3:
            self.world.spawn(self.watch, self.to, ["status", "--watch", self.id])
        has_come = {
            "time": lambda: True,
            "log": lambda: self.here("call", name="start"),
            "throttle": lambda: self.here("call", name="limit"),
            "pause": lambda: self.here("call", name="pause"),
            "save": lambda: self.here("return", name="save"),
            "load": lambda: self.there("call", name="load"),
            "late in load": lambda: (guest := self.there("call", name="load"))
            and now() > guest.has("call", name="load")["t"] + 0.3,
            "loaded": lambda: self.there("return", name="load"),
            "resume": lambda: self.there("call", name="resume"),
            "widowed": lambda: not self.leaving.alive and not time.sleep(0.6),
            "next VMM": lambda: sum(bool(g.has("attached")) for g in self.waiting) > 1,
            "next load": lambda: any(g.has("call", name="load") for g in self.waiting[1:]),
            "end": self.is_decided,
        }
        order = list(has_come)
        weights = [5, 1, 1, 2, 3, 2, 0, 3, 4, 0, 0, 0, 1]
        drawn = rnd.choices(
            order, weights, k=rnd.choice([0, 0, 1] if self.aims else [1, 1, 2, 2, 3, 4, 6])
        )
        drawn *= setting["harm"] > 0
        plan = [
            (moment, rnd.choices([*FAULTS], FAULTS.values())[0] if kind == "any" else kind, side)
            for moment, kind, side in self.aims + [(moment, "any", None) for moment in drawn]
        ]
        for moment, kind, side in sorted(plan, key=lambda fault: order.index(fault[0])):
            later = order.index(moment) < 3 and has_come["pause"]
            is_held_up = self.passes == ENDLESS or self.capped
            until(
                lambda: has_come[moment]() or self.is_decided() or (later and later()),
                2 if is_held_up else 15,
                0.0005,
            )
            delays = [0.02, 0.5] if moment == "time" else [0, 0, 0.003, 0.05]
            time.sleep(rnd.random() * rnd.choice(delays) * (kind not in moments.FAULTS))
            if self.is_decided() and moment != "end" and rnd.random() < 0.7:
                break
            thread = self.world.spawn(self.inject, kind, random.Random(rnd.random()), side)
            self.threads.append(thread)
            if rnd.random() < 0.5:
                thread.join()
            if self.passes == ENDLESS and rnd.random() < 0.5:
                self.inject("postcopy", rnd)

    def inject(self, kind, rnd, side=None):
        world, pair = self.world, [self.source, self.to]
        host = getattr(self, side) if side else rnd.choice(pair)
        other = pair[host is self.source]
        waiting = [guest for guest in self.waiting if guest.host is host]
        guest = self.leaving if host is self.source else next(reversed(waiting), None)
        gap = rnd.random() * rnd.choice([0, 0.04, 0.2, 0.7])
        if kind == "one_channel":
            return self.cut_one_channel(rnd)
        if kind in moments.FAULTS:
            return moments.FAULTS[kind](self, rnd, gap)
        if kind == "look":
            return rnd.choice([self.look, self.dry_run])()
        if kind == "stale_order":
            return self.give_stale_order(rnd)
        if kind == "outage" and not self.vm.setting["impatient"]:
            return
        touched = pair if kind in OF_BOTH_HOSTS else [host]
        phase = (
            "ended"
            if self.is_decided()
            else "postcopy"
            if self.there("runs")
            else "handover"
            if self.here("call", name="pause")
            else "precopy"
        )
        with world.fault(kind, touched, move=self.number, phase=phase) as allowed:
            if not allowed:
                return
            between = f"ip saddr {host.ip} ip daddr {other.ip}"
            both_ways = [f"{between} drop", f"ip saddr {other.ip} ip daddr {host.ip} drop"]
            if kind in ("kill", "term"):
                host.restart(signal.SIGTERM if kind == "term" else signal.SIGKILL, gap)
            elif kind == "kill_twice":  # The second time, it is still picking its migrations up.
                host.restart(gap=gap)
                time.sleep(rnd.random() * 0.03)
                host.restart(rnd.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
            elif kind == "kill_both":
                thread = world.spawn(other.restart, signal.SIGKILL, rnd.random() * 0.3)
                host.restart(gap=gap)
                thread.join()
            elif kind == "bad_disk":
                host.restart(gap=gap, disk=rnd.choice(["empty", "old", "old", "damaged"]))
            elif kind == "full_disk":
                host.set_disk_full(True)
                time.sleep(gap + 0.3)
                if rnd.random() < 0.5:
                    host.restart(disk="empty")
                host.set_disk_full(False)
            elif kind in ("stop", "long_stop"):
                with host.stopped():
                    time.sleep(gap if kind == "stop" else 2.5)
            elif kind == "late_order":  # It waits in the socket while the other host goes on.
                order = (
                    rnd.choice(["cancel", "postcopy"]) if host is self.source else "cancel_there"
                )
                with host.stopped():
                    thread = world.spawn(self.order, order, host)
                    time.sleep(rnd.choice([gap, 1.3, 3.5]))
                thread.join()
            elif kind == "kill_vmm_behind_stopped_agent":
                with host.stopped():
                    if guest and guest.has("attached") and not self.is_decided():
                        guest.end("fault", rnd.choice(["kill", "kill", "detach"]))
                    time.sleep(rnd.choice([gap, 1.3, 3.5]))
            elif kind == "widow_in_a_cut":
                with world.rules(*both_ways):
                    time.sleep(rnd.choice([0.1, 0.6]))
                    if not self.is_decided():
                        self.leaving.end("fault")
                    time.sleep(2.6)
            elif kind == "lose_both_in_a_cut":
                with world.rules(*both_ways):
                    for victim in rnd.sample([[self.leaving], list(self.waiting)], 2):
                        for guest in victim if not self.is_decided() else []:
                            guest.end("fault")
                        time.sleep(rnd.choice([0, 0.1]))
                    time.sleep(gap)
            elif kind == "lose_as_it_is_to_stay" and not self.is_decided():
                self.leaving.signal(signal.SIGSTOP)
                if self.waiting and rnd.random() < 0.5:
                    self.waiting[-1].end("fault")
                else:
                    self.threads.append(world.spawn(self.order, "cancel", self.source))
                time.sleep(gap + 0.1)
                self.leaving.end("fault")
            elif kind == "widow_unheard":

                def die_later():
                    time.sleep(0.7)
                    if not self.is_decided():
                        self.leaving.end("fault")

                host.restart(meanwhile=die_later)
            elif kind == "widow_and_abandon":
                with world.rules(*both_ways):
                    if not self.is_decided():
                        self.leaving.end("fault")
                        self.abandon_when_allowed(host)
                    # Whoever has abandoned a VM need not go on tending it.
                    self.is_given_up |= self.is_abandoned and rnd.random() < 0.7
            elif kind == "widow_and_lose_the_other":
                loading = until(lambda: self.there("call", name="load"), 2, 0.001)
                if loading and not self.is_decided():
                    self.leaving.end("fault")
                    time.sleep(0.1)
                    if ("fail", "load", 1) not in self.plants["to"]:
                        loading.end("fault")
            elif kind == "outlive_a_retry":
                if guest and not self.managed and not self.is_decided():
                    self.outlive_a_retry(guest, rnd)
            elif kind in supervisor.FAULTS:
                supervisor.FAULTS[kind](self, rnd, gap)
            elif kind == "boot_unseen":
                self.boot_unseen(rnd)
            elif kind == "cancel_and_die":
                self.cancel_and_die(rnd)
            elif kind == "leave_a_copy_behind":
                self.leave_a_copy_behind(rnd)
            elif kind == "take_back":
                if guest and not self.is_decided():
                    host.restart(disk=rnd.choice([None, "empty"]), meanwhile=self.take_back)
            elif kind in ("failing_disk", "hung_disk", "stuck_log"):
                harm = dict(failing_disk=host.fail_disk, hung_disk=host.hang_disk)
                harm.get(kind, host.block_log)(gap + rnd.choice([0.3, 2]))
            elif kind == "long_path":
                host.delay(rnd.choice([20, 100, 300]))
                time.sleep(gap + rnd.choice([0.3, 2]))
                host.delay(0)
            elif kind == "crawl":
                host.shape(rnd.choice([1, 10]))
                time.sleep(gap + 2)
                host.shape(self.vm.setting["mbit"])
            elif kind == "small_packets":  # And no router says so.
                with world.rules(f"{between} ip length > 500 drop"):
                    since = now()
                    time.sleep(gap + rnd.choice([0.3, 2]))
                    world.note("no_large_packets", since=since, host=host.name, to=other.name)
            elif kind in ("stop_vmm", "restart_behind_stopped_vmm") and guest:
                world.note("stopped_vmm", g=guest.pid)
                guest.signal(signal.SIGSTOP)
                if kind != "stop_vmm":
                    host.restart(disk=rnd.choice([None, None, "empty"]))
                time.sleep(gap + rnd.choice([0, 0, 1.3]))
                guest.signal(signal.SIGCONT)
            elif kind in ("cut", "reset", "loss", "damage"):
                end = "dport" if host is self.source else "sport"
                port = rnd.choice(["", "", f"tcp {end} {rnd.choice([7420, 7421])}"])
                rules = {
                    "cut": rnd.choice(
                        [
                            both_ways,
                            [f"{between} {port} drop"],
                            [f"ip saddr {host.ip} drop", f"ip daddr {host.ip} drop"],
                        ]
                    ),
                    "reset": [
                        f"{between} {port} meta l4proto tcp "
                        f"{rnd.choice(['', 'numgen random mod 50 < 1'])} reject with tcp reset"
                    ],
                    "loss": [f"{between} numgen random mod 100 < {rnd.choice([1, 5, 20])} drop"],
                    # A veth checks no checksum.
                    "damage": [
                        f"ip saddr {self.source.ip} ip daddr {self.to.ip} meta l4proto tcp "
                        "ip length > 1200 numgen random mod 30 < 1 @th,4000,8 set 0x5a"
                    ],
                }[kind]
                with world.rules(*rules):
                    time.sleep(gap + 0.05)
            elif kind == "outage":  # Longer than the timeouts, and an operator loses patience.
                with world.rules(*both_ways):
                    time.sleep(2.6)
                    self.order(
                        rnd.choice(
                            ["take_over", "take_over", "abandon", "cancel", "cancel_there", None]
                        ),
                        host,
                    )
            elif kind == "abandon_in_a_cut":
                with world.rules(*both_ways):
                    self.abandon_when_allowed(host)
            elif kind == "slow_link":
                host.shape(self.vm.setting["mbit"] // rnd.choice([4, 20]))
                time.sleep(gap + 0.3)
                host.shape(self.vm.setting["mbit"])
            elif kind == "host_rate":
                self.source.ask("max-rate", rnd.choice(["1Mbit", "200Mbit"]))
                time.sleep(gap + 0.2)
                until(lambda: self.source.ask("max-rate", "none")[0] == 0, 60, 0.1)
            elif kind == "rate":
                self.set_rate(rnd.choice(["1Mbit", "100Mbit", "1Gbit", "none"]))
            elif kind == "hangup" and guest:
                guest.say("hangup")
            elif (
                kind == "unmap"
                and guest
                and (guest is self.leaving or "--lend-pages" not in self.options)
            ):
                guest.say("unmap")
            elif kind == "log_fails":
                self.leaving.say("fail", rnd.choice(["collect", "collect", "start"]), 1)
            elif kind == "log_keeps_failing":
                self.leaving.say("fail", rnd.choice(["collect", "start"]), rnd.choice([3, 30]))
            elif kind == "log_hangs":
                self.leaving.say("slow", "collect", rnd.choice([300, 1500]))
            elif (
                kind in ("kill_vmm", "power_off")
                and guest
                and guest.has("attached")
                and not self.is_decided()
            ):
                if kind == "kill_vmm":
                    guest.end("fault", rnd.choice(["kill", "kill", "detach"]))
                else:
                    host.restart(
                        gap=gap,
                        disk=rnd.choice([None, "old", "empty"]),
                        meanwhile=lambda: (
                            keepers.kill(host.home, self.vm.name),
                            guest.end("fault"),
                            self.id and host.forget_what_was_shown(self.id),
                        ),
                    )
            else:
                self.order(kind, host)

    def order(self, kind, host):
        if kind == "cancel" and self.managed:
            self.steer(WANT_VM)
        elif kind in ("cancel", "cancel_there"):
            host = self.source if kind == "cancel" else self.to
            if self.id and self.number % 3 == 0:
                host.cancel_by_the_api(self.id, self.number)
            else:
                self.ask(host, "cancel", self.id)
        elif kind == "postcopy":
            self.ask(self.source, "postcopy", self.id)
        elif kind == "abandon" and self.ask(host, "abandon", self.id, "--yes")[0] not in (4, 5):
            self.vm.abandoned = self.number
        elif kind == "take_over" and self.ask(
            self.to, "take-over", self.id, "--source-is-powered-off"
        )[0] not in (4, 5):
            self.taken_over = True

    def abandon_when_allowed(self, host):
        """That takes up to 5 s of silence."""
        for wait in (1.2, 4.3):
            time.sleep(wait)
            self.order("abandon", host)
            if self.vm.abandoned == self.number or self.is_decided():
                return

    def take_back(self):
        """The destination has lost power. As the runbook says, only a VM that never ran there."""
        for guest in self.waiting:
            guest.end("fault")
        words = ["take-back", self.id, "--destination-is-powered-off"]
        if not self.there("call", name="resume"):
            until(lambda: self.is_decided() or self.ask(self.source, *words)[0] == 0, 6, 0.5)

    def outlive_a_retry(self, guest, rnd):
        """The destination's VMM is stalled from its load until a `retry` has found no VMM."""

        def ask_until_taken(*words):
            until(lambda: self.is_decided() or self.ask(self.source, *words)[0] == 0, 8, 0.5)

        def take_it_back():
            if not guest.has("return", name="load"):
                self.leaving.end("fault")
                ask_until_taken("take-back", self.id, "--destination-is-powered-off")

        self.world.note("stopped_vmm", g=guest.pid)
        guest.signal(signal.SIGSTOP)
        time.sleep(0.1)
        self.to.restart(meanwhile=take_it_back)
        time.sleep(rnd.choice([1, 3, 6]))
        guest.signal(signal.SIGCONT)
        time.sleep(1)
        if rnd.random() < 0.5 and not (self.leaving.alive or guest.has("call", name="resume")):
            guest.end("fault")

    def boot_unseen(self, rnd):
        """While the source's agent is down, its paused VMM dies and the VM is booted there."""
        then, fresh = rnd.choice(["stops", "stalls", "runs on"]), None

        def boot():
            nonlocal fresh
            if self.is_decided() or self.there("return", name="load"):
                return  # It may have been handed over.
            self.leaving.end("fault")
            fresh = self.vm.boot_a_namesake(self.source)
            if fresh.has("attached"):
                self.is_booted_afresh = True
                self.world.note("booted_afresh", move=self.number, host=self.source.name, then=then)
            if then == "stops":
                fresh.end("done")
            if then == "stalls":
                fresh.signal(signal.SIGSTOP)

        self.source.restart(meanwhile=boot)
        if fresh and fresh.alive:
            time.sleep(7 if then == "stalls" else 1)
            fresh.signal(signal.SIGCONT)
            time.sleep(1)
            fresh.end("done")

    def cancel_and_die(self, rnd):
        """The source's VMM is stalled through a cancel, and never resumes the VM."""
        if not self.is_decided():
            self.leaving.signal(signal.SIGSTOP)
            self.order(
                "cancel" if self.needs_a_detour or rnd.random() < 0.7 else "cancel_there", None
            )
            time.sleep(0.2)
            self.leaving.end("fault")

    def leave_a_copy_behind(self, rnd):
        """The VM goes to a third host. The first, still cut off, is told that the source is off."""
        first = self.to
        others = [host for host in self.world.hosts if host is not first]
        beyond = others if rnd.random() < 0.3 else [self.source]
        pairs = [pair for host in beyond for pair in ((first, host), (host, first))]
        cut_off = self.world.fault("cut", self.world.hosts, move=self.number, phase="handover")

        def take_over():
            words = ["take-over", self.id, "--source-is-powered-off"]
            until(lambda: self.ask(first, *words)[0] == 0, 4, 0.5)
            time.sleep(0.5)

        rules = (f"ip saddr {one.ip} ip daddr {other.ip} drop" for one, other in pairs)
        with cut_off as allowed, self.world.rules(*rules):
            self.needs_a_detour = allowed
            self.cancel_and_die(rnd)
            until(lambda: self.is_decided() or not allowed, 15, 0.05)
            if self.former and self.there("ended", ending="arrived"):
                self.world.note("left_behind", move=self.number, hears=len(others) - len(beyond))
                time.sleep(rnd.choice([0, 1]))
                self.source.restart(meanwhile=take_over)

    def give_stale_order(self, rnd):
        """It names a move that is over. Whatever it does to this one is then without a reason."""
        if not (past := [m for m in self.vm.past[-3:] if m is not self]):
            return
        move = rnd.choice(past)
        words = rnd.choice(
            [
                ["cancel", move.id],
                ["postcopy", move.id],
                ["max-rate", "1Mbit", move.id],
                ["take-over", move.id, "--source-is-powered-off"],
                ["take-back", move.id, "--destination-is-powered-off"],
                ["retry", move.id, "--not-started-elsewhere"],
            ]
        )
        host = rnd.choice([move.source, move.to])
        code, _ = host.ask(*words)
        self.world.note("stale_order", move=move.number, host=host.name, word=words[0], code=code)

    def dry_run(self):
        self.ask(
            self.source,
            "migrate",
            self.vm.name,
            "--to",
            self.to.ip,
            "--destination-name",
            self.to.name,
            "--dry-run",
            "--sample-time",
            "100ms",
        )

    def cut_one_channel(self, rnd):
        """With nothing else amiss, a fault is served with one channel down, under any cap."""
        guest = until(lambda: self.there("runs"), 0.2)
        if not guest or self.is_decided() or self.managed:
            return
        self.set_rate("1Mbit")
        with self.world.calm():
            port, since = rnd.choice([7420, 7421]), len(guest.events)
            self.world.note(
                "fault",
                n=f"{self.number}-{since}",
                kind="one_channel",
                hosts=[self.source.name, self.to.name],
                move=self.number,
                phase="postcopy",
            )
            with self.world.rules(
                f"ip saddr {self.source.ip} ip daddr {self.to.ip} tcp dport {port} "
                f"{rnd.choice(['drop', 'reject with tcp reset'])}"
            ):
                guest.say("probe")
                until(
                    lambda: guest.has("probed", since) or not guest.alive or self.was_harmed(), 30
                )
            self.world.note("healed", n=f"{self.number}-{since}")
            answer = guest.has("probed", since)
            if guest.alive and not self.was_harmed() and (not answer or answer["missing"]):
                self.world.note(
                    "waited",
                    what="served_on_one_channel",
                    move=self.number,
                    done=bool(answer),
                    port=port,
                )
        self.set_rate("none")
