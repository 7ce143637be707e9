"""Holds an episode's record against journal/measurements/promises-checked.md, by its numbers.

Every excuse below is one that the documents give. It knows nothing but the record.
"""

import collections
import json
import re

INF = float("inf")
PROMISES = {
    1: "memory is identical after a move",
    2: "no read is torn, zeroed or stale",
    3: "no page is placed twice",
    8: "a cut loses no request",
    9: "a cancel leaves the VM running unchanged",
    11: "a VM never runs twice",
    12: "a VM is lost only with a VMM or by abandon",
    13: "a restarted agent picks its moves up",
    14: "the paused source VMM may die",
    15: "a failure before the handover leaves the VM",
    16: "a failed resume is tried again",
    17: "the source lets go last, and does",
    18: "a VMM's broken connection costs little",
    19: "abandon is needed, and refused, when it should be",
    20: "take-over is guarded",
    22: "nothing crashes or hangs",
    23: "callbacks come in order",
    24: "the state arrives as it was saved",
    25: "page_is_here is right",
    26: "the log is used as the header says",
    27: "a log that fails costs no write",
    28: "--verify counts nothing for a sound log",
    29: "the throttle is asked for, and lifted",
    31: "a discarded copy reads nothing wrong",
    34: "lending loses no write",
    36: "a manager decides the handover",
    37: "no postcopy unless the manager orders it",
    38: "the answer to a cancel is true",
    39: "the destination is freed",
    40: "outcomes are true",
    41: "a watch's exit code is true",
    42: "phase and progress never fall",
    43: "questions are answered, counters never fall",
    44: "explain explains, or says what is missing",
    46: "a cap on the rate holds",
    47: "precopy ends as it is told",
    48: "moves fail only for a reason",
    49: "list --vms is true",
    53: "one channel serves faults",
    54: "damage on the wire is not taken in",
    93: "the audit finds no stale memory",
    94: "a move that awaits its turn sends nothing",
}
PHASES = [
    "PHASE_UNSPECIFIED",
    "PHASE_PREPARE",
    "PHASE_PRECOPY",
    "PHASE_HANDOVER",
    "PHASE_POSTCOPY",
    "PHASE_ENDED",
]
RESTARTS = {
    "kill",
    "term",
    "kill_twice",
    "kill_both",
    "bad_disk",
    "full_disk",
    "restart_behind_stopped_vmm",
    "power_off",
    "take_back",
    "widow_unheard",
    "outlive_a_retry",
    "boot_unseen",
    "restart_vmm",
    "leave_a_copy_behind",
}
CUTS = {"cut", "reset", "loss", "damage", "outage", "one_channel", "abandon_in_a_cut"}
CUTS |= {"small_packets", "widow_in_a_cut", "lose_both_in_a_cut", "widow_and_abandon"}
BAD_DISKS = {"full_disk", "failing_disk", "hung_disk"}
STOPS = {"stop", "long_stop", "late_order", "kill_vmm_behind_stopped_agent"}
VMM_STOPS = {"stop_vmm", "restart_behind_stopped_vmm", "lose_as_it_is_to_stay", "outlive_a_retry"}
VMM_STOPS |= {"cancel_and_die", "leave_a_copy_behind"}
STALLS = RESTARTS | CUTS | STOPS | {"stop_vmm", "slow_link", "kill_vmm", "long_path", "crawl"}
STALLS |= {"widow_and_lose_the_other", "lose_as_it_is_to_stay", "cancel_and_die", "trouble_storage"}
# How long an agent is given to act on what it has been told, on a busy machine.
MOMENT_S = 0.5
# In the reason of a source that has had to work the ending out again, or cannot.
NO_RECORD = re.compile("this host ha[sd] no record of|this host's disk has missed the end")
WAITS = {
    "begins": 48,
    "boots_afresh": 48,
    "ends": 22,
    "source_lets_go": 17,
    "source_ends": 19,
    "says_runs_twice": 20,
    "destination_lets_go": 39,
    "destination_ends": 39,
    "destination_left_ends": 39,
    "served_on_one_channel": 53,
    "listed_as_running": 49,
    "verified": 22,
}


def read(file):
    return [json.loads(line) for line in open(file) if line.endswith("\n")]


def first(events, **fields):
    return next((e for e in events if fields.items() <= e.items()), None)


def when(event):
    return event["t"] if event else INF


def rank(status):
    return PHASES.index(status["phase"]), status["progress"]


def gbit(text):
    return 0 if text == "none" else float(text[:-4]) / (1000 if "M" in text else 1)


class Move:
    def __init__(self, record, begun):
        self.number, self.vm, self.source, self.to, self.options = (
            begun[k] for k in ("move", "vm", "source", "to", "options")
        )
        self.managed, self.began, self.g = begun["managed"], begun["t"], begun["g"]
        mine = record.by_move[self.number]
        *self.former, self.to = [self.to] + [e["to"] for e in mine if e["e"] == "detour"]
        self.id = (first(mine, e="move_id") or {}).get("id")
        self.ops = [e for e in mine if e["e"] == "op"]
        self.waits = [e for e in mine if e["e"] == "waited"]
        self.over = when(first(mine, e="move_over"))
        self.next = min(
            (e["t"] for e in record.of["move"] if e["g"] == self.g and e["t"] > self.began),
            default=INF,
        )

        def within(events):
            return [e for e in events if self.began <= e["t"] < self.next]

        def left(g):
            return min((e["t"] for e in record.of["move"] if e["g"] == g), default=INF)

        self.here, self.said = within(record.vmm[self.g]), within(record.said[self.g])
        self.arriving = [e["g"] for e in mine if e["e"] == "vmm_for"]
        self.there = [e for g in self.arriving for e in record.vmm[g] if e["t"] < left(g)]
        self.paused, self.ran = first(self.here, what="call", name="pause"), first(
            self.there, what="call", name="resume"
        )
        self.arrived, self.stayed = first(self.there, what="ended", ending="arrived"), first(
            self.here, what="ended", ending="stayed"
        )
        self.moved = first(self.here, what="ended", ending="moved")
        self.refused = first(self.here, what="phase", request=self.number, phase=1)
        self.source_died = (
            record.destroyed.get(self.g, INF)
            if record.destroyed.get(self.g, INF) < self.next
            else INF
        )
        self.to_died = min(
            (
                record.destroyed.get(g, INF)
                for g in self.arriving
                if record.destroyed.get(g, INF) < left(g)
            ),
            default=INF,
        )
        # An order whose answer was lost may have been carried out.
        self.abandoned = [op for op in self.ordered("abandon") if op["code"] not in (4, 5)]
        self.taken_over = [op for op in self.ordered("take-over") if op["code"] not in (4, 5)]
        # The operator followed the runbook, for a move that had long been stuck.
        self.despaired = when(first(mine, e="despaired"))
        # While the move was under way, and not because it was called lost.
        self.is_outdated = any(e["e"] == "booted_afresh" and "then" in e for e in mine)
        hosts = [self.source, self.to, *self.former]
        self.faults = record.faults_on(set(hosts), self.began - 0.3, self.over)
        self.kinds = {fault["kind"] for fault in self.faults}
        self.seen = {host: record.seen[host, self.id] for host in hosts}
        self.failed_callbacks = {
            e["name"] for e in self.here + self.there if e["what"] == "return" and e["failed"]
        }
        self.flags = [
            (e["t"], int(e["line"].split()[1]))
            for e in self.said
            if re.match(r"steer \d", e["line"])
        ]
        self.powered_off = first(self.here + self.there, what="power_off", runs=1)
        # A guest runs before its resume callback returns, and may power off meanwhile.
        resumed = first(self.there, what="return", name="resume", failed=0)
        self.has_run = min(when(resumed), when(first(self.there, what="power_off", runs=1)))
        self.lied = bool(self.taken_over and self.stayed)

    def ordered(self, word):
        return [op for op in self.ops if op["words"][0] == word]

    def flagged(self, flag, by=INF):
        return any(flags & flag == flag and t < by for t, flags in self.flags)

    def last_word(self, host):
        return next((s for s in reversed(self.seen[host]) if s["phase"] == "PHASE_ENDED"), {})

    def reason(self):
        """What the source gave last. One that it has forgotten since still counts."""
        given = [s["reason"] for s in self.seen[self.source] if s["phase"] == "PHASE_ENDED"]
        return ([""] + sorted(given, key=lambda reason: not NO_RECORD.search(reason)))[-1]


class Record:
    def __init__(self, events):
        lists = (collections.defaultdict(list) for _ in range(5))
        self.of, self.by_move, self.vmm, self.said, self.seen = lists
        for e in sorted(events, key=lambda e: e["t"]):
            self.of[e["e"]].append(e)
            self.by_move[e.get("move")].append(e)
            if e["e"] in ("vmm", "said"):
                getattr(self, e["e"])[e["g"]].append(e)
            if e["e"] == "seen":
                self.seen[e["host"], e["id"]].append(e)
        self.episode = self.of["episode"][0]
        healed = {e["n"]: e["t"] for e in self.of["healed"]}
        self.faults = [e | {"until": healed.get(e["n"], INF)} for e in self.of["fault"]]
        self.destroyed = {e["g"]: e["t"] for e in self.of["end_vmm"] if e["why"] == "fault"}
        self.ended_by_us = {e["g"]: e["t"] for e in self.of["end_vmm"]}
        self.moves = [Move(self, e) for e in self.of["move"]]

    def gone(self, g):
        return min(when(first(self.vmm[g], what=what)) for what in ("exit", "gone"))

    def faults_on(self, hosts, start, end, kinds=None):
        return [
            f
            for f in self.faults
            if hosts & set(f["hosts"])
            and f["t"] <= end
            and f["until"] >= start
            and (not kinds or f["kind"] in kinds)
        ]

    def restarts(self, host, start, end, with_bad_disk=False):
        """A disk that took no write is a bad one, if a restart follows."""

        def was_full(e):
            return self.faults_on({host}, start, e["t"], BAD_DISKS)

        return [
            e
            for e in self.of["end_agent"]
            if e["host"] == host
            and start <= e["t"] <= end
            and (not with_bad_disk or e["disk"] or was_full(e))
        ]

    def was_down(self, host, start, end):
        faults = self.faults_on({host}, start - 1, end, RESTARTS | STOPS)
        return faults or self.restarts(host, start - 1, end)

    def back_after(self, restart):
        later = (e for e in self.of["agent_started"] if e["t"] > restart["t"])
        return when(first(later, host=restart["host"]))

    def went_unnoticed(self, g, host, t):
        """The VMM went while its agent was down, or so that one went down before it could act."""
        gone = self.gone(g)
        dying = min(gone, self.ended_by_us.get(g, INF))
        for end in self.restarts(host, 0, t):
            stalls = self.faults_on({host}, end["t"] - MOMENT_S, end["t"], STOPS)
            since = min([end["t"]] + [f["t"] for f in stalls]) - MOMENT_S
            back = self.back_after(end)
            # A VMM that is stalled cannot attach again.
            stalls = self.faults_on({host}, back, back + MOMENT_S, VMM_STOPS)
            if since < gone and dying < min(
                t, max([back] + [f["until"] for f in stalls]) + MOMENT_S
            ):
                return True
        return False


class Judge:
    def __init__(self, events):
        self.r = Record(events)
        self.exercised, self.breaches, self.tally = collections.Counter(), [], collections.Counter()
        self.agents()
        self.questions()
        for g, events in self.r.vmm.items():
            self.vmm(g, events)
        for m in self.r.moves:
            for rule in (
                self.memory,
                self.waits,
                self.fate,
                self.only_copy,
                self.afterlife,
                self.second_boots,
                self.words,
                self.power_off,
                self.small_packets,
                self.stale_orders,
                self.callbacks,
                self.log_and_throttle,
                self.manager,
                self.cancels,
                self.last_resorts,
                self.outcomes,
                self.endings,
                self.attempts,
                self.progress_over_attempts,
                self.precopy,
                self.rate,
                self.audit,
                self.turns,
                self.blackout,
                self.explanations,
            ):
                rule(m)

    def hold(self, promises, kept, m, text, times=1):
        promises = [promises] if isinstance(promises, int) else promises
        for promise in promises:
            self.exercised[promise] += times
        if not kept:
            self.breaches.append(
                dict(promises=promises, move=m and m.number, id=m and m.id, text=text)
            )

    def agents(self):
        for e in self.r.of["agent_exited"]:
            # SIGTERM may come before the handler is there.
            self.hold(
                22,
                e["signal"] and e["code"] in (-e["signal"], 0),
                None,
                f"the agent of {e['host']} exited with {e['code']} at {e['t']:.3f}",
            )
        for e in self.r.of["agent_hangs"]:
            self.hold(
                22,
                False,
                None,
                f"the agent of {e['host']} {e['how']}; its stacks are in stuck-*.txt",
            )
        for e in self.r.of["memory_freed"]:
            self.hold(
                17,
                e["done"],
                None,
                f"the agent of {e['host']} holds the memory of VMMs that have exited: {e['held']}",
            )

    def questions(self):
        for op in self.r.of["op"]:
            if (
                op["words"][0] in ("list", "status", "report", "explain")
                or "--dry-run" in op["words"]
            ):
                allowed = [0, 4] + [3] * bool(self.r.was_down(op["host"], op["t0"], op["t"]))
                if "--dry-run" in op["words"]:
                    allowed += [1, 5, 16]
                if not op.get("watched"):
                    self.hold(
                        43,
                        op["code"] in allowed,
                        None,
                        f"{op['host']} answered {op['words']} with {op['code']} "
                        f"at {op['t']:.3f}: {op.get('error')}",
                    )
        known = collections.defaultdict(dict)
        for e in self.r.of["scrape"]:
            if "error" in e:
                self.hold(
                    43,
                    self.r.was_down(e["host"], e["t0"], e["t"]),
                    None,
                    f"a scrape of {e['host']} failed at {e['t']:.3f}: {e['error']}",
                )
                continue
            if "start" in e["changed"] or self.r.restarts(
                e["host"], known[e["host"]].get("t0", 0) - 1, e["t"]
            ):
                known[e["host"]] = {}
            fallen = {
                k: (known[e["host"]][k], v)
                for k, v in e["changed"].items()
                if v < known[e["host"]].get(k, 0)
            }
            self.hold(
                43, not fallen, None, f"counters of {e['host']} fell at {e['t']:.3f}: {fallen}"
            )
            known[e["host"]] |= e["changed"] | {"t0": e["t0"]}

    def vmm(self, g, events):
        counts = [e for e in events if e["what"] == "counts"]
        self.exercised[2] += sum(e["reads"] for e in counts)
        self.exercised[25] += sum(e["here_reads"] for e in counts)
        self.tally["writes"] += sum(e["writes"] for e in counts)
        self.tally["reads of missing pages"] += sum(e["missing_reads"] for e in counts)
        exit, gone = first(events, what="exit"), first(events, what="gone")
        was_ended = self.r.ended_by_us.get(g, INF) <= when(gone)
        # 3 and 4: it got no memory, or no agent.
        self.hold(
            22,
            exit["code"] in (0, 3, 4) if exit else was_ended or not gone,
            None,
            f"VMM {g} crashed: {exit}",
        )

    def memory(self, m):
        checked = first(self.r.by_move[m.number], e="verify")
        verified = checked and next(
            (
                e
                for e in self.r.vmm[checked["g"]]
                if e["what"] == "verified" and e["t"] > checked["t"]
            ),
            None,
        )
        # A take-over from a source that runs is the one exception.
        wrongs = [] if m.lied else [e for e in m.here + m.there if e["what"] == "wrong"]
        # That check reads the file, which an abandoned VM loses just before its VMM hears of it.
        wrongs = [
            e
            for e in wrongs
            if e["where"] != "is_here" or not any(op["t0"] < e["t"] for op in m.abandoned)
        ]

        def at(*places):
            return [e for e in wrongs if e["where"] in places]

        self.hold(
            2,
            not at("vcpu", "load", "syscall"),
            m,
            f"a wrong read: {at('vcpu', 'load', 'syscall')[:1]}",
            0,
        )
        self.hold(
            25,
            not at("is_here"),
            m,
            f"a page that was said to be here was not: {at('is_here')[:1]}",
            0,
        )
        if first(m.there, what="call", name="load"):
            self.hold(
                24,
                not at("state", "old state"),
                m,
                f"the state was wrong: {at('state', 'old state')[:1]}",
            )
        if first(m.there, what="ended", ending="discarded", runs=1):
            self.hold(
                31,
                not any(e.get("discarded") for e in wrongs),
                m,
                "a discarded copy read wrong bytes",
            )
        if not m.lied:
            twice = first(m.here + m.there, what="twice")
            both = m.ran and (
                not m.paused
                or m.ran["t"] < m.paused["t"]
                or first(m.here, what="call", name="resume")
            )
            both = both or len({e["g"] for e in m.there if e["what"] == "runs"}) > 1
            self.hold(11, not twice and not both, m, f"the VM ran on both hosts: {twice}")
        if not verified:
            return
        promises = [1 if m.arrived else 9 if m.ordered("cancel") or m.flagged(1) else 15]
        promises += [27] * bool(
            m.failed_callbacks & {"start", "collect"}
            or (first(m.here, what="call", name="start") and m.kinds & RESTARTS)
        )
        promises += [34] * bool("--lend-pages" in m.options and m.arrived) + [54] * (
            "damage" in m.kinds
        )
        self.hold(promises, not wrongs, m, f"memory is wrong: {wrongs[:1]}")
        self.hold(promises[0], verified["runs"], m, "the VM does not run after the move", 0)
        self.hold(
            25, not verified["pages_not_here"], m, "after the move, pages are said not to be here"
        )
        self.hold(
            34,
            not verified["foreign_mappings"],
            m,
            "the VM has ended in other mappings than its own",
            0,
        )

    def by_faults(self, m):
        return (
            [8] * bool(m.kinds & CUTS)
            + [13] * bool(m.kinds & RESTARTS)
            + [18] * ("hangup" in m.kinds)
        )

    def waits(self, m):
        if first(m.waits, what="ends_after_second_order", done=True):
            return self.hold(
                47,
                False,
                m,
                "`postcopy` was accepted, and precopy went on until it was given again",
            )
        for wait in m.waits:
            if wait["what"] not in WAITS:
                continue
            if wait["what"].startswith("destination") and self.source_forgot(m):
                continue
            promises = [WAITS[wait["what"]]] + (self.by_faults(m) if wait["what"] == "ends" else [])
            waiting = {host: seen[-1]["waiting_for"] for host, seen in m.seen.items() if seen}
            self.hold(
                promises,
                wait["done"],
                m,
                f"with all faults healed, '{wait['what']}' did not come about; "
                f"waiting for {waiting}",
            )
        for e in m.there:
            if e["what"] == "waited":
                quiet = e["t"] - max(
                    [e["from"]]
                    + [
                        f["until"]
                        for f in self.r.faults_on({m.source, m.to}, e["from"], e["t"], STALLS)
                    ]
                )
                self.hold(
                    8,
                    quiet < 30 or min(m.source_died, m.to_died) < INF or m.abandoned,
                    m,
                    f"a vCPU waited for {quiet:.0f} s after all was mended",
                )

    def source_forgot(self, m):
        """Its ledger has gone with its VMM or to the next move, and its disk has no farewell."""
        return (
            self.r.restarts(m.source, m.began, INF, with_bad_disk=bool(m.paused))
            and min(m.next, m.source_died, self.r.ended_by_us.get(m.g, INF)) < INF
        )

    def fate(self, m):
        if not (m.id or m.paused or m.stayed):
            return
        self.tally["moves"] += 1
        self.tally["moved" if m.arrived else "stayed" if m.stayed else "lost or undecided"] += 1
        self.tally["moves with opened ranges"] += any(e.get("opened_bytes") for e in m.there)
        self.tally["moves with opened ranges and missing pages"] += any(
            e.get("opened_bytes") and e["pages_not_here"] for e in m.there
        )
        self.tally.update(f"faults in {f['phase']}" for f in m.faults if f["move"] == m.number)
        self.tally.update(e["what"] for e in self.r.by_move[m.number] if e["e"] == "moment")
        starts = [e for e in self.r.of["agent_started"] if e["host"] in m.seen and e["t"] < m.over]
        before = {e["host"]: e.get("is_old") for e in starts if e["t"] < m.began}
        during = {(e["host"], e.get("is_old")) for e in starts if e["t"] >= m.began}
        self.tally["moves between releases"] += len(set(before.values())) > 1
        self.tally["rollbacks in mid-move"] += any(old and not before[h] for h, old in during)
        self.tally["upgrades in mid-move"] += any(before[h] and not old for h, old in during)
        loaded = first(m.there, what="return", name="load", failed=0)
        if not first(m.waits, what="ends", done=True) or m.refused:
            return
        if not m.arrived and not m.stayed:
            # only_copy() judges the death of the source's VMM, and excuses none after a resume.
            excused = (m.source_died < INF and not m.ran) or self.was_given_up(m)
            excused = excused or self.runner_died(m) < INF or self.source_lost_power(m)
            self.hold(12, excused, m, f"the VM was lost: {m.last_word(m.source).get('reason')}")
        else:
            self.hold(12, True, m, "")
        if m.to_died < when(loaded) - 0.05 or m.failed_callbacks & {"pause", "save", "load"}:
            stayed = m.stayed or m.source_died < INF or m.abandoned or self.went_to_another(m)
            self.hold(15, stayed, m, "the VM did not stay")
        cancelled = m.ordered("cancel") or m.flagged(1)
        has_timed_out = self.has_timed_out(m)
        if (
            first(m.there, what="return", name="resume", failed=1)
            and m.to_died == INF
            and not m.abandoned
            and m.source_died == INF
        ):
            self.hold(16, m.arrived, m, "a resume failed, and the VM did not arrive")
        if m.moved:
            self.hold(
                17,
                m.has_run <= m.moved["t"],
                m,
                "the source let go before the VM ran at the destination",
            )
        if m.stayed:
            reason = m.reason()
            reasons = [
                cancelled and "cancelled",
                m.to_died < INF and "a VMM died",
                m.abandoned and "abandoned",
                has_timed_out and "timeout",
                m.failed_callbacks & {"pause", "save", "load"} and "a callback failed",
                "hangup" in m.kinds and "hangup",
                "trouble_storage" in m.kinds and "the fence of" in reason and "storage",
                "--max-postcopy" in m.options and re.search("cap|deadline", reason) and "cap",
                m.managed and self.lacked_a_log(m, reason) and "no log",
                re.search("too few huge pages|there is no room", reason)
                and "this machine lacks memory",
                # The destination's VMM was stalled as its agent restarted, which may cost the move.
                self.r.faults_on(
                    {m.to}, m.began - 2, m.over, {"restart_behind_stopped_vmm", "stop_vmm"}
                )
                and self.r.restarts(m.to, m.began - 2, m.over)
                and "stalled VMM",
                (not reason or NO_RECORD.search(reason))
                and self.r.restarts(m.source, m.began, INF, with_bad_disk=True)
                and "forgotten",
            ]
            why = next((r for r in reasons if r), None)
            self.tally[f"stayed: {why}"] += 1
            self.hold([48] + self.by_faults(m), why, m, f"the move failed for no reason: {reason}")
        else:
            self.hold(48, True, m, "")

    def went_to_another(self, m):
        """The VMM that died was none that the source had begun to fill, and a later one got it."""
        return (
            m.arrived
            and m.to_died < when(first(self.r.vmm[m.arrived["g"]], what="attached"))
            and not m.failed_callbacks & {"pause", "save", "load"}
            and all(s["phase"] in PHASES[:2] for s in m.seen[m.source] if s["t"] < m.to_died)
        )

    def was_given_up(self, m):
        """By an operator's whim. One who gives up a move that is stuck only finds the loss."""
        return any(op["t0"] < m.despaired for op in m.abandoned)

    def runner_died(self, m):
        """When a VMM died that ran the VM, or whose restarted agent cannot prove that it did not.
        One that an operator has vouched for, or that another has followed, does not count."""
        loads = [e for e in m.there if e["what"] == "call" and e["name"] == "load"]
        if not loads:
            return INF
        g = (m.ran or loads[-1])["g"]
        died = self.r.destroyed.get(g, INF)
        if m.ran:
            return died if m.to_died < INF else INF
        loaded = first(m.there, g=g, what="return", name="load", failed=0)
        vouched = any(op["code"] == 0 and op["t"] > died for op in m.ordered("take-back"))
        is_unsure = loaded and self.r.restarts(m.to, m.began, m.over)
        return died if is_unsure and not vouched else INF

    def source_lost_power(self, m):
        outages = self.r.faults_on({m.source}, m.began, m.over, {"power_off"})
        return m.source_died < INF and any(f["move"] == m.number for f in outages)

    def was_to_stay(self, m):
        """The source had a cause to keep the VM, and its VMM died once it began to resume it."""
        resuming = when(first(m.here, what="call", name="resume"))
        if m.ran or resuming == INF:
            return False
        causes = [op["t0"] for op in m.ordered("cancel") + m.ordered("take-back")]
        causes += [t for t, f in m.flags if f & 1]
        causes += [f["t"] for f in m.faults if f["kind"] == "hangup"]
        causes += [m.to_died, when(first(m.there, what="return", name="load", failed=1))]
        causes += [m.paused["t"] + self.timeout_s("pause") - MOMENT_S]
        return min(causes) < resuming or self.has_timed_out(m, by=resuming)

    def was_sought_a_vmm(self, m):
        return any("only copy" in s["waiting_for"] for s in m.seen[m.source])

    def only_copy(self, m):
        """The source's VMM has died, and has left all memory and the state behind."""
        died, saved = m.source_died, first(m.here, what="return", name="save", failed=0)
        if died == INF or not saved or m.stayed or not first(m.waits, what="ends", done=True):
            return
        has_state = (
            first(m.there, what="call", name="load")
            or (saved["t"] + MOMENT_S < died and not m.kinds & VMM_STOPS)
            or (first(self.r.of["end_vmm"], g=m.g, how="detach") and first(m.here, what="exit"))
        )
        if not (has_state or self.was_sought_a_vmm(m)) or self.was_given_up(m) or m.is_outdated:
            return
        if not m.arrived and self.was_to_stay(m):
            self.tally["lost as it was to stay"] += 1
            return
        if self.source_lost_power(m):
            self.tally["lost with the source's power"] += not m.arrived
            return
        restarts = self.r.restarts(m.source, m.paused["t"], m.over)
        self.tally["only copies through a restart"] += bool(restarts)
        loaders = {e["g"] for e in m.there if e["what"] == "call" and e["name"] == "load"}
        self.tally["second attempts"] += len(loaders) > 1
        self.tally["arrived after a detour"] += bool(m.former and m.arrived)
        if self.runner_died(m) < m.despaired:
            return
        load_failed = when(first(m.there, what="return", name="load", failed=1))
        after = ", and a restart of its agent" * bool(restarts)
        after += ", and a failure at the destination" * (min(m.to_died, load_failed) < m.despaired)
        after += ", under a manager" * m.managed
        self.hold(
            [14, 12] + [13] * bool(restarts),
            m.arrived,
            m,
            f"the VM was lost with its paused VMM{after}: {m.last_word(m.source).get('reason')}",
        )

    def afterlife(self, m):
        """Whoever hears that a VM is lost may boot it afresh, so that copy may never start."""
        for e in self.r.by_move[m.number]:
            if e["e"] == "booted_afresh":
                self.tally["booted afresh"] += 1
                runs = [r for r in m.here + m.there if r["what"] == "call" and r["t"] > e["t"]]
                text = (
                    f"the old copy ran after a fresh boot that {e.get('then', 'followed a loss')}"
                )
                self.hold(11, not first(runs, name="resume"), m, text)
            if e["e"] == "left_behind":
                self.tally["copies left behind"] += 1
        for host, seen in m.seen.items():
            # A take-over is an operator's answer to a source that has lost the VM.
            if (said := first(seen, outcome="OUTCOME_LOST")) and not m.taken_over:
                self.hold(
                    [40, 11],
                    not said["t"] < when(m.ran) < INF or self.was_under_way(m, host, said),
                    m,
                    f"{host} said LOST ({said['reason']}), and then that copy was started",
                )

    def second_boots(self, m):
        """Once a boot has got in, the old copy is not running, and never runs again."""
        for e in self.r.by_move[m.number]:
            if e["e"] != "second_boot":
                continue
            admitted = when(first(self.r.vmm[e["g"]], what="attached"))
            self.tally["second boots " + ("refused" if admitted == INF else "admitted")] += 1
            resumes = [r for r in m.here + m.there if r["what"] == "call" and r["name"] == "resume"]
            ran = [r["g"] for r in resumes if admitted < max(r["t"], self.stopped_running(r["g"]))]
            self.hold(11, not ran, m, f"a boot got in on {e['host']}, beside or before {ran}")

    def stopped_running(self, g):
        discarded = when(first(self.r.vmm[g], what="ended", ending="discarded"))
        return min(discarded, self.r.gone(g), self.r.ended_by_us.get(g, INF))

    def words(self, m):
        """Only a VM without a fence or a manager needs an operator's word, on a host that it has
        left, and only if a host on its way could not rule it out, then or at an earlier boot."""
        vm = first(self.r.of["vm"], vm=m.vm)
        for e in (e for e in self.r.by_move[m.number] if e["e"] == "word_needed"):
            self.tally["operators' words"] += 1
            its = [x for x in self.r.moves if x.vm == m.vm and x.began < e["t"]]
            left = max((x.began for x in its if x.source == e["host"]), default=INF)
            way = [x for x in its if x.began >= left]
            boots = [
                (events[0]["t"], refusal["t"])
                for events in self.r.vmm.values()
                if first(events, what="hello", vm=m.vm, host=e["host"], incoming=0)
                and (refusal := first(events, what="refused"))
                and left < refusal["t"] < e["t"]
                and "--not-running-elsewhere" in refusal["reason"]
            ]
            is_needed = boots and self.was_in_doubt(way, *min(boots))
            self.hold(
                48,
                is_needed and not (vm.get("is_fenced") or m.managed),
                m,
                f"{e['host']} wanted an operator's word for no reason: "
                f"{first(self.r.vmm[e['g']], what='refused')['reason']}",
            )

    def was_in_doubt(self, way, since, until):
        """A host of those moves was out of reach, had one open, or had a VMM with the VM."""
        hosts = {host for m in way for host in m.seen}
        # A new agent waits so long for its VMMs.
        if self.r.faults_on(hosts, since - 1, until, STALLS):
            return True
        for m in way:
            if m.ran and m.ran["t"] < until and since < self.r.gone(m.ran["g"]) + MOMENT_S:
                return True
            for seen in m.seen.values():
                shown = [s for s in seen if s["t0"] < since + 2 and not s["watch"]]
                if shown and shown[-1]["phase"] != "PHASE_ENDED":
                    return True
        return False

    def power_off(self, m):
        """An agent that is down just then cannot know, and an operator may give any VM up."""
        if not m.powered_off:
            return
        self.tally["power-offs"] += 1
        at = m.powered_off["t"]
        if self.was_given_up(m) or any(self.r.restarts(host, m.began, m.over) for host in m.seen):
            return
        for host in (m.source, m.to):
            lost = first(m.seen[host], outcome="OUTCOME_LOST")
            text = f"{host} says LOST of a guest that powered off: {lost and lost['reason']}"
            self.hold(40, not lost or self.r.was_down(host, at, at), m, text)

    def was_under_way(self, m, host, said):
        """An operator has called the destination gone, which had yet to act on the handover."""
        loaded = first(m.there, g=m.ran["g"], what="return", name="load", failed=0)
        return host == m.source and m.abandoned and when(loaded) < said["t"] and not m.arrived

    def small_packets(self, m):
        for e in self.r.of["no_large_packets"]:
            if (e["host"], e["to"]) == (m.source, m.to) and e["since"] < when(m.paused) < e["t"]:
                self.hold(
                    8,
                    when(m.ran) > e["t"] or m.taken_over,
                    m,
                    "the VM was handed over into a path that carries no memory",
                )

    def stale_orders(self, m):
        for e in self.r.by_move[m.number]:
            if e["e"] == "stale_order":
                stays = e["word"] == "cancel" and (m.lied or not m.ran)
                self.hold(
                    38 if e["word"] == "cancel" else 20 if "take" in e["word"] else 40,
                    e["code"] != 0 or stays,
                    m,
                    f"{e['host']} accepted `{e['word']}` for a move that was over",
                )

    def lacked_a_log(self, m, reason):
        """The reason says so, and the VMM's own record bears it out."""
        if "without a dirty log" not in reason:
            return False
        if not first(self.r.of["vm"], vm=m.vm)["log"]:
            return True
        return "the VMM has none" not in reason and m.failed_callbacks & {"start", "collect"}

    def timeout_s(self, which):
        default = dict(pause="5s", peer="15s")[which]
        text = self.r.episode["config"].get(f"migration.{which}_timeout", default)
        return float(text[:-2]) / 1000 if text.endswith("ms") else float(text[:-1])

    def has_timed_out(self, m, by=INF):
        """The reason says so, and the record shows where half of that time went."""
        reason = m.reason() if m.last_word(m.source) else "gave up waiting"
        if not re.search("gave up waiting|handover took over", reason):
            return False
        timeout = self.timeout_s("pause" if "handover took over" in reason else "peer")
        stalled = sum(min(f["until"], m.over) - f["t"] for f in m.faults if f["kind"] in STALLS)
        ended = min(when(m.stayed), m.over, by)
        stalled += sum(e["seconds"] for e in self.r.of["lag"] if m.began < e["t"] < ended + 0.1)
        if "handover took over" in reason:
            stalled += self.work_of_the_pause(m)
        return ended - m.began > timeout and stalled > timeout / 2

    def work_of_the_pause(self, m):
        """The seconds that its callbacks took, and that the link needs for its state."""
        steps = [e for e in m.here + m.there if e.get("name") in ("pause", "save", "load")]
        seconds = 0
        for call in (e for e in steps if e["what"] == "call"):
            returned = when(first(steps, what="return", g=call["g"], name=call["name"]))
            seconds += min(returned, m.over) - call["t"]
        state_bits, link = 8 * first(self.r.of["vm"], vm=m.vm)["state_bytes"], self.r.episode
        return seconds + state_bits / link["mbit"] / 1e6 + 4 * link["delay_ms"] / 1000

    def callbacks(self, m):
        def spell(events):
            words = [
                e["ending"] if e["what"] == "ended" else e["name"] + "!" * e["failed"]
                for e in events
                if e["what"] == "ended"
                or (e["what"] == "return" and e["name"] in ("pause", "save", "load", "resume"))
            ]
            return " ".join(words) + " " * bool(words)

        back = "(resume! )*(resume )?"
        source = f"(pause! {back}|pause (save!? {back})?)?(stayed |moved |discarded )?"
        never, text = r"(pause!?|save!?|resume!) stayed|resume moved|(^|! )moved", spell(m.here)
        is_sound = re.fullmatch(source, text) and not re.search(never, text)
        self.hold(23, is_sound, m, f"the source's callbacks were: {text}")
        for g in m.arriving:
            text = spell(e for e in m.there if e["g"] == g)
            pattern = (
                r"(load! |load (resume! )*(resume (arrived )?)?)?(discarded (load!? |resume!? )?)?"
            )
            self.hold(
                23,
                re.fullmatch(pattern, text) and "arrived discarded" not in text,
                m,
                f"the destination's callbacks were: {text}",
            )
        overlap = first(m.here + m.there, what="overlap")
        self.hold(23, not overlap, m, f"callbacks overlapped: {overlap}", 0)
        if m.stayed and m.arrived and not m.taken_over:
            self.hold(
                23, False, m, "one VMM was told that the VM stayed, and the other that it arrived"
            )

    def log_and_throttle(self, m):
        def spells(on, off):
            began = None
            for e in m.here:
                if e["what"] == "return" and e["name"] == on and not e["failed"]:
                    if began and on == "start":
                        self.hold(26, False, m, "the log was started twice")
                    began = began or e["t"]
                if began and e["what"] == "call" and e["name"] == off:
                    yield began, e["t"]
                    began = None
            if began:
                yield began, when(first(m.here, what="gone"))

        ending = first(m.here, what="ended")
        deaths = [e for e in self.r.of["agent_exited"] if e["host"] == m.source]

        def vmm_stalled(t):
            return self.r.faults_on(
                {m.source}, t - 3, t + 5, {"stop_vmm", "restart_behind_stopped_vmm"}
            )

        for promise, name, spell in [(26, "log", s) for s in spells("start", "stop")] + [
            (29, "throttle", s) for s in spells("limit", "lift")
        ]:
            # A throttle need not be lifted from a VM that never runs again.
            if ending and (promise == 26 or ending["ending"] == "stayed"):
                self.hold(
                    promise,
                    not spell[0] < ending["t"] < spell[1],
                    m,
                    f"the {name} was on after the ending",
                )
            for death in deaths:
                if (
                    spell[0] < death["t"] < spell[1]
                    and not vmm_stalled(death["t"])
                    and (promise == 26 or death["t"] + 5 < when(m.paused))
                ):
                    self.hold(
                        promise,
                        min(spell[1], m.over) < death["t"] + 5,
                        m,
                        f"the {name} stayed on without an agent",
                    )
        bad = first(m.here, what="bad_collect")
        self.hold(26, not bad, m, f"a bad collect: {bad}", 0)
        may_slow = m.flagged(8) or (
            "--max-postcopy" in m.options and "--no-throttle" not in m.options
        )
        limits = [e["t"] for e in m.here if e["what"] == "call" and e["name"] == "limit"]
        self.hold(29, may_slow or not limits, m, "the guest was slowed unasked")
        self.hold(
            29,
            all(t < when(m.paused) for t in limits),
            m,
            "the guest was slowed after the pause",
            0,
        )

    def manager(self, m):
        if m.refused:
            begun = first(m.here, what="phase", request=m.number, phase=2)
            self.hold(
                36,
                when(begun) == INF or when(begun) < m.refused["t"],
                m,
                f"the order was refused ({m.refused['reason']}), and then begun",
            )
        if not m.managed or not m.ran or m.taken_over:
            return
        claimed = min(
            (e["t"] for e in self.r.said[m.ran["g"]] if e["line"] == "steer 1"), default=INF
        )
        self.hold(
            36, min(claimed, m.source_died) < m.ran["t"], m, "the VM was handed over unclaimed"
        )
        runs = first(m.there, what="runs")
        if runs and not m.flagged(6, by=runs["t"]):
            self.hold(
                37,
                not runs["pages_not_here"],
                m,
                f"the VM ran without {runs['pages_not_here']} pages, "
                "and nobody had ordered postcopy",
            )

    def cancels(self, m):
        for op in m.ordered("cancel"):
            error = op.get("error", "")
            if op["code"] == 0:
                runs_on = m.stayed or m.source_died < INF
                self.hold(
                    [38, 9],
                    m.lied or (runs_on and not m.ran),
                    m,
                    f"{op['host']} accepted a cancel{' by the API' * ('by_the_api' in op)}, "
                    "and the VM did not stay",
                )
                self.hold(
                    38,
                    not self.was_gone_before_any_cancel(m) or op["host"] != m.source,
                    m,
                    f"{op['host']} accepted a cancel, though its paused VMM had gone",
                    0,
                )
            elif op["code"] == 5:
                has_failed = (
                    m.last_word(m.source).get("outcome") != "OUTCOME_COMPLETED"
                    and "already" in error
                )
                # A retry may yet complete the migration, if the VMM dies before its resume.
                was_retried = op["t"] < m.source_died < when(m.ran)
                has_failed |= was_retried and "this attempt has already failed" in error
                is_late = when(first(m.there, what="return", name="load")) < op["t"] and re.search(
                    "too late|already ended|manager", error
                )
                no_vmm = "attach again" in error and self.r.restarts(op["host"], m.began, op["t"])
                self.hold(
                    38,
                    has_failed or is_late or no_vmm or m.source_died < op["t"],
                    m,
                    f"{op['host']} refused a cancel: {error}",
                )

    def was_gone_before_any_cancel(self, m):
        asked = min(op["t0"] for op in m.ordered("cancel"))
        gone = when(first(m.here, what="gone"))
        return self.died_paused(m, asked) and gone + MOMENT_S < asked and not m.flagged(1)

    def last_resorts(self, m):
        loaded = first(m.there, what="return", name="load")
        for op in m.ordered("abandon"):
            stalls = self.r.faults_on({m.source, m.to}, op["t0"] - 3, op["t"], STALLS | {"hangup"})
            if (
                when(loaded) < op["t0"]
                and not stalls
                and not m.failed_callbacks
                and min(m.source_died, m.to_died) > op["t"]
                and op is m.ordered("abandon")[0]
            ):
                self.hold(
                    19, op["code"] != 0, m, "abandon was accepted though the move could finish"
                )
        if min(m.source_died, m.to_died) < INF:
            for host, seen in m.seen.items():
                for s in seen:
                    if "abandoned" in s["reason"]:
                        self.hold(19, m.abandoned, m, f"{host} says abandoned, and nobody did")
                        break
        for op in m.ordered("take-back"):
            if op["code"] == 0:
                is_back = m.stayed or m.source_died < INF
                self.hold(12, is_back, m, "take-back was accepted, and the VM did not stay")
        for op in m.ordered("take-over"):
            if op["code"] != 0:
                self.hold(20, True, m, "")
                continue
            runs = first(m.there, what="runs")
            self.hold(
                20,
                not (runs and runs["pages_not_here"]),
                m,
                "a VM that was not all there was taken over",
            )
            is_silent = m.source_died < op["t"] or self.r.faults_on(
                {m.source, m.to}, op["t0"] - 5, op["t"], STALLS
            )
            self.hold(20, is_silent, m, "a VM was taken over from a source that answered", 0)

    def outcomes(self, m):
        def is_true(outcome, host, t, reason=""):
            # A host that the VM was sent away from never ran it, and cannot say where it is.
            if host in m.former and outcome != "UNKNOWN":
                return outcome in ("CANCELLED", "FAILED")
            if outcome == "COMPLETED":
                return m.has_run <= t
            if outcome in ("CANCELLED", "FAILED"):
                if host == m.to:
                    return not m.ran or self.has_twin(m, t)
                if self.died_paused(m, t):
                    return False
                return m.lied or (not m.ran and (m.stayed or m.source_died < INF or m.over == INF))
            if outcome == "STILL PAUSED":
                return bool(first(m.here, what="return", name="resume", failed=1))
            if outcome == "LOST":
                if m.arrived:
                    return m.taken_over or self.runner_died(m) < t
                return (
                    not m.stayed or m.abandoned or m.taken_over or min(m.to_died, m.source_died) < t
                )
            return m.abandoned or self.lost_its_ledger(m, host, t, reason)

        for host, seen in m.seen.items():
            for berth in {s["berth"] for s in seen} if host != m.source else [None]:
                shown = [s for s in seen if berth in (None, s["berth"]) and not s["watch"]]
                endings = {
                    s["outcome"][8:]: s for s in reversed(shown) if s["phase"] == "PHASE_ENDED"
                }
                for outcome, s in endings.items():
                    self.hold(
                        40,
                        is_true(outcome, host, s["t"], s["reason"]),
                        m,
                        f"{host} says {outcome} ({s['reason']}), which is not so",
                    )
                # Without its VMM, a restarted agent shows only what its disk has.
                shown = [
                    s
                    for s in shown
                    if s["phase"] != "PHASE_UNSPECIFIED" and s["outcome"] != "OUTCOME_UNKNOWN"
                ]
                for i, s in enumerate(shown):
                    higher = next(
                        (
                            b
                            for b in shown[:i]
                            if b["t"] < s["t0"]
                            and (rank(b)[0] > rank(s)[0] or rank(b)[1] > rank(s)[1])
                        ),
                        None,
                    )
                    self.hold(
                        42,
                        not higher,
                        m,
                        f"{host} showed {higher and rank(higher)} "
                        f"and then {rank(s)}, at {s['t']:.3f}",
                    )
                    if higher:
                        break
        if m.seen[m.to]:
            self.hold(
                3,
                not any(int(s["placed_twice"]) for s in m.seen[m.to]),
                m,
                "pages were placed twice",
            )
        if "--verify" in m.options and m.arrived and m.last_word(m.source):
            self.hold(
                28,
                not int(m.last_word(m.source).get("missed_blocks", 0)),
                m,
                f"--verify counted {m.last_word(m.source).get('missed_blocks')} missed blocks",
            )
        for op in m.ops:
            outcome = {
                0: "COMPLETED",
                10: "FAILED",
                11: "CANCELLED",
                12: "LOST",
                15: "UNKNOWN",
                17: "STILL PAUSED",
            }.get(op["code"])
            if op.get("watched") and outcome:
                self.hold(
                    41,
                    is_true(outcome, op["host"], op["t"]),
                    m,
                    f"a watch at {op['host']} exited with {op['code']}, which is not so",
                )

    def endings(self, m):
        """A client knows a migration by its id, so a host has one ending for all its attempts."""
        for host, seen in m.seen.items():
            ended = [s for s in seen if s["phase"] == "PHASE_ENDED"]
            changes = (
                (old, new)
                for old in ended
                for new in seen
                if new["outcome"] != old["outcome"]
                and (old["t"] < new["t0"] or (new in ended and old["t"] < new["t"]))
                and not self.has_forgotten(m, host, old, new)
                and not self.gives_way_to_an_attempt(m, host, old, new)
            )
            told = [(s["phase"][6:], s["outcome"][8:], s["reason"]) for s in next(changes, [])]
            self.hold(40, not told, m, f"{host} changed its ending: {told}", bool(ended))

    def attempts(self, m):
        """Once a destination has said that the source keeps the VM, its attempts show as one."""
        shown = [s for s in m.seen[m.to] if not s["watch"] and s["phase"] != "PHASE_UNSPECIFIED"]
        heard = next((s for s in shown if "retry or abandon" in s["waiting_for"]), None)
        if not heard or self.r.restarts(m.to, m.began, INF, with_bad_disk=True):
            return
        fallen = [s for s in shown if s["t0"] > heard["t"] and rank(s)[0] < rank(heard)[0]]
        self.hold(42, not fallen, m, f"a late attempt at {m.to} showed {[*map(rank, fallen[:1])]}")

    def progress_over_attempts(self, m):
        """It does not fall from one attempt to the next, whatever the disk, until a reboot.
        The last release's did."""
        is_old = first(self.r.of["agent_started"], host=m.to, is_old=True)
        if is_old or first(self.r.of["notes_lost"], host=m.to, id=m.id):
            return
        shown = [s for s in m.seen[m.to] if not s["watch"] and s["phase"] != "PHASE_UNSPECIFIED"]
        pairs = [(a, b) for a in shown for b in shown if a["berth"] != b["berth"]]
        figures = [(a["progress"], b["progress"]) for a, b in pairs if a["t"] < b["t0"]]
        fallen = [pair for pair in figures if pair[1] < pair[0] - 1e-6]
        self.hold(42, not fallen, m, f"progress fell between attempts: {fallen[:1]}", bool(figures))

    def gives_way_to_an_attempt(self, m, host, old, new):
        """A destination's `unknown` is no ending, and the source may begin another attempt."""
        is_another = new["berth"] != old["berth"] and m.ordered("retry")
        return host != m.source and old["outcome"] == "OUTCOME_UNKNOWN" and is_another

    def has_forgotten(self, m, host, old, new):
        """After a disk that lacks the old ending, a host may say only that it does not know."""
        if new["phase"] != "PHASE_UNSPECIFIED" and new["outcome"] != "OUTCOME_UNKNOWN":
            return False
        restarts = self.r.restarts(host, m.began, new["t"], with_bad_disk=True)
        return any(self.r.back_after(e) > min(old["t0"], new["t0"]) for e in restarts)

    def lost_its_ledger(self, m, host, t, reason):
        """A manager's move is unknown to a restarted agent that has neither ledger nor ending."""
        if not m.managed or not (restarts := self.r.restarts(host, m.began, t)):
            return False
        # One that was started afterwards has no ledger until it has begun to load the VM.
        holders = [
            g
            for g in m.arriving
            if self.r.vmm[g][0]["t"] < restarts[-1]["t"]
            or when(first(m.there, g=g, what="call", name="load")) < t
        ]
        vmms = [m.g] if host == m.source else holders
        has_gone = all(min(self.r.gone(g), self.r.ended_by_us.get(g, INF)) < t for g in vmms)
        if has_gone and any(self.r.went_unnoticed(g, host, t) for g in vmms):
            return True
        has_moved_on = any(e["g"] in vmms and m.began < e["t"] < t for e in self.r.of["move"])
        return (
            (has_gone or has_moved_on)
            and self.r.restarts(host, m.began, t, with_bad_disk=True)
            and "ended while the agent was down" not in reason
        )

    def died_paused(self, m, t):
        """The source's VMM, which its agent has seen go before it was told to resume the VM."""
        paused = first(m.here, what="return", name="pause", failed=0)
        return (
            paused
            and m.source_died < t
            and not first(m.here, what="call", name="resume")
            and not self.r.restarts(m.source, m.began, t)
        )

    def has_twin(self, m, t):
        """An attempt that the source never chose may fail beside the one that runs the VM."""
        is_later = m.source_died < when(first(self.r.vmm[m.ran["g"]], what="attached")) > t
        return self.r.restarts(m.to, m.began, m.over) and not is_later

    def precopy(self, m):
        if (
            "--precopy-passes" in m.options
            and "--max-postcopy" not in m.options
            and m.arrived
            and not m.ordered("postcopy")
        ):
            asked = int(m.options[m.options.index("--precopy-passes") + 1])
            words = [s for host in (m.source, m.to) for s in m.seen[host]]
            words = [s for s in words if s["outcome"] == "OUTCOME_COMPLETED"]
            if words:
                made = {(s["host"], s["passes"]) for s in words if s["passes"] != asked}
                self.hold(47, not made, m, f"{asked} passes were asked for, and {made} made")
            elif first(m.waits, what="destination_ends", done=True) and not m.abandoned:
                forgot = self.r.restarts(m.to, m.began, INF, with_bad_disk=True)
                self.hold(47, forgot, m, "neither host says how many passes were made")

    def rate(self, m):
        orders = [
            dict(
                t0=0,
                t=m.began,
                code=0,
                words=[
                    "",
                    m.options[m.options.index("--max-rate") + 1]
                    if "--max-rate" in m.options
                    else "none",
                ],
            )
        ]
        orders += m.ordered("max-rate")
        last = None
        for s in m.seen[m.source] if not m.managed else []:
            before = [op for op in orders if op["t0"] < s["t"]]
            if (
                s["phase"] not in ("PHASE_PRECOPY", "PHASE_POSTCOPY")
                or s["watch"]
                or before[-1]["code"] != 0
                or before[-1]["t"] > s["t0"]
            ):
                continue
            cap = gbit(before[-1]["words"][1])
            self.hold(
                46,
                abs(s["max_rate_gbit"] - cap) < 1e-6,
                m,
                f"the cap is {s['max_rate_gbit']} Gbit, and {cap} was ordered",
            )
            if (
                cap
                and last
                and last[0] is before[-1]
                and s["phase"] == "PHASE_PRECOPY"
                and not self.r.was_down(m.source, last[1]["t0"], s["t"])
            ):
                sent, allowed = int(s["transferred_bytes"]) - int(
                    last[1]["transferred_bytes"]
                ), cap * 1.25e8 * (s["t"] - last[1]["t0"])
                self.hold(
                    46,
                    sent < 1.2 * allowed + (8 << 20),
                    m,
                    f"{sent} bytes were sent where the cap allows {allowed:.0f}",
                )
            last = before[-1], s

    def audit(self, m):
        """The guest's log misses no write in silence, so the audit has nothing to find."""
        audits = {s.get("audit") for s in m.seen[m.source]}
        is_stale = "AUDIT_STALE" in audits or any(op["code"] == 18 for op in m.ops)
        self.hold(93, not is_stale, m, "stale memory was reported", "AUDIT_CLEAN" in audits)

    def turns(self, m):
        shown = [s for s in m.seen[m.source] if not s["watch"]]
        self.tally["moves that awaited a turn"] += any(s.get("awaits_turn") for s in shown)
        # A move that has begun also sets `awaits_turn`, while it stands still for a postcopy.
        waiting = [s for s in shown if s["waiting_for"].startswith("its turn")]
        # A new agent queues again, with what the last had sent.
        for s in waiting:
            if not self.r.restarts(m.source, m.began, s["t"]):
                sent = int(s["transferred_bytes"])
                self.hold(94, not sent, m, f"it awaits its turn, and has sent {sent} bytes")

    def blackout(self, m):
        """A host may give no figure, but none that is too short. A source may say "at least"."""
        if not m.arrived or m.taken_over:
            return
        stood = 1000 * (m.ran["t"] - when(first(m.here, what="return", name="pause")))
        told = [("explain", op) for op in m.ordered("explain") if op["t0"] > m.over]
        # A host that the VM was sent away from has seen only an attempt that failed.
        for what, answer in told + [("status", m.last_word(host)) for host in (m.source, m.to)]:
            if ms := answer.get("blackout_ms"):
                side = "source" if answer["host"] == m.source else "destination"
                if side == "source" and answer.get("blackout_is_at_least"):
                    continue
                self.hold(
                    44,
                    ms > 0.8 * stood - 1000 * MOMENT_S,
                    m,
                    f"a short blackout in the {side}'s {what}: {ms:.0f} ms of {stood:.0f}",
                    0,
                )

    def explanations(self, m):
        for op in m.ordered("explain"):
            if op["code"] != 0 or op["t0"] < m.over:
                continue
            self.hold(44, op["t"] - op["t0"] < 25, m, f"explain took {op['t'] - op['t0']:.0f} s")
            if (
                op["missing"]
                or not m.moved
                or not m.arrived
                or m.failed_callbacks
                or m.taken_over
                or "completed" not in op["headline"]
            ):
                continue
            self.hold(
                44,
                op["blackout"] and op["decisions"],
                m,
                f"{op['host']} explains no blackout or no precopy, and misses nothing",
            )
            for events, name in ((m.here, "pause"), (m.here, "save"), (m.there, "resume")):
                took = 1000 * (
                    when(first(events, what="return", name=name))
                    - when(first(events, what="call", name=name))
                )
                if 250 < took < INF and "hangup" not in m.kinds:
                    told = op["blackout"].get(f"vmm_{name}", 0)
                    self.hold(
                        44,
                        told > 0.8 * took,
                        m,
                        f"{name} took {took:.0f} ms, "
                        f"and {op['host']} misses nothing and explains {op['blackout']}",
                    )
