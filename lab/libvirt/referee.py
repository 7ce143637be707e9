"""Judges a move that faults have hit, from what QEMU, libvirt and the agents each say."""

import contextlib
import re
import subprocess
import time
from typing import NamedTuple

import redis
from rig import ApiError, RigError, wait_until

from .host import LibvirtHost, VirshError
from .move import Move
from .vcpu_log import VcpuLog

# What stays as it is for this long, with no job and no migration, waits for an operator.
_STUCK_S = 3
# libvirt says so for good if it was killed just before it ran the emulator.
_NEVER_STARTED = "paused (starting up)"
_CRASH = re.compile(r".*(Kernel panic|Oops|BUG:|segfault|general protection|invalid opcode).*")
_WRONG_READ = "pageferry-load: wrong data"


def _keeps_postcopy(host, name):
    """A libvirtd that was killed as it learnt of a failed one says so only in its status file."""
    search = ["grep", "-qs", "<job .* phase='postcopy_failed'", f"/run/libvirt/qemu/{name}.xml"]
    return subprocess.run([*host.wrapper, *search]).returncode == 0


class Verdict(NamedTuple):
    """`owner` is the host that runs the domain now, if any, and `words` say how that came about."""

    owner: LibvirtHost | None
    words: list

    def __str__(self):
        return ", ".join(self.words)


class Referee:
    """It raises RigError at what pageferry must not do. With `native` it only reports."""

    def __init__(self, domain, native, wiretap):
        self._domain, self._native, self._hosts = domain, native, domain.cloud.members
        self._wiretap, self.vcpus = wiretap, VcpuLog(domain)

    def judge(self, attempt):
        """Waits until all has settled, doing what libvirt leaves to an operator."""
        move, words = attempt.move, list(attempt.notes)
        if attempt.intruder:
            words += self._check_intruder(attempt.intruder)
        owner = self._settle(attempt, words)
        if words != ["STUCK"]:
            words.insert(0, "LOST" if not owner else "stayed" if owner is move.source else "moved")
        wrong = self.vcpus.second_run() or (not owner and "it is lost")
        wrong = wrong or self._why_undone(attempt, owner)
        if wrong and not self._native:
            raise RigError(f"{wrong}; virsh said: {move.said()}")
        if self.vcpus.second_run():
            return Verdict(None, ["RAN TWICE", *words[1:]])
        if owner is move.source and attempt.must_move:
            raise RigError(f"a move without a fault has failed: {move.said()}")
        if not self._native:
            self._check_wire(move)
            words += self._check_agents(move, owner)
        if owner and attempt.may_be_paused:
            words += self._end_pause(owner, attempt.paused_at)
        return Verdict(owner, list(dict.fromkeys(words)))

    def before_reboot(self, attempt, client):
        """A reboot empties Redis, so its writes are checked first. Returns its `run_id` then."""
        if any(change.orders_reboot for change in attempt.changes):
            client.check_first(client.writes)
            return client.run_id()

    def check_guest(self, attempt, client, run_id, verdict):
        """Has the guest check itself, and then the copy that QEMU made of it, if there is one.

        Where that starts the client over, it returns how many writes that had made.
        """
        writes = 0
        if attempt.will_reboot:
            wait_until(lambda: _run_id(client) not in (None, run_id), "the reboot", every=0.1)
        if run_id and wait_until(lambda: _run_id(client), "Redis", every=0.1) != run_id:
            if not attempt.may_reboot:
                raise RigError("the guest has rebooted, though the order to was refused")
            client.drop()
            writes = client.writes
            client.start_over()
            self._domain.await_boot(verdict.owner)
            verdict.words.append("rebooted")
        client.await_writes()
        self._audit()
        if attempt.copy:
            client.stop()
            writes, (writes_in_copy, revert) = client.writes, attempt.copy
            revert(verdict.owner)
            self._end_pause(verdict.owner)
            self._audit()
            client.check_first(writes_in_copy)
            client.start_over()
            verdict.words.append("read QEMU's copy")
        return writes

    def _audit(self):
        """A reboot that was ordered would cover up a crash or a wrong read, but for the console."""
        for host in self._hosts:
            console = host.domain_log(f"{self._domain.name}-console")
            if crash := _CRASH.search(console):
                raise RigError(f"the guest has crashed on {host.name}: {crash[0]}")
            if _WRONG_READ in console:
                raise RigError(f"the guest has read wrong data on {host.name}")
        self._domain.audit()

    def _why_undone(self, attempt, owner):
        """Once virsh has succeeded, its caller may count on the source never running the domain.

        Once `domjobabort` has, its caller may count on the domain's staying.
        """
        if attempt.move.was_aborted and owner is not attempt.source:
            return "it has moved, though `domjobabort` succeeded"
        if not attempt.succeeded_at:
            return None
        if self.vcpus.has_run(attempt.source, since=attempt.succeeded_at):
            return "the source has run it after virsh had succeeded"
        return "it has stayed, though virsh succeeded" if owner is attempt.source else None

    def _check_intruder(self, intruder):
        if loot := intruder.end():
            raise RigError(f"a hostile VMM has got {', '.join(loot)}")
        return ["with an intruder attached"] * intruder.was_admitted()

    def _check_wire(self, move):
        if secrets := self._wiretap.take_secrets():
            why = f", because {move.why_native()}" * bool(move.why_native())
            raise RigError(f"{', '.join(secrets)} crossed the link in the clear{why}")

    def _end_pause(self, owner, paused_at=None):
        """A domain that was paused before its move must not have run since."""
        if paused_at and any(runs and at > paused_at for at, _, runs in self.vcpus.changes()):
            raise RigError("it has run, though it was paused")
        if owner.state(self._domain.name).startswith("running"):
            return []
        owner.virsh("resume", self._domain.name)
        return ["paused"]

    def _look(self, source):
        """libvirt's word for the domain on each host that has it, and what is still going on."""
        name, states, afoot = self._domain.name, {}, []
        for host in self._hosts:
            if state := host.state(name):
                if host is source and state == "running (unpaused)":
                    state = "running (post-copy failed)" if _keeps_postcopy(host, name) else state
                states[host] = state
                if state == _NEVER_STARTED and not host.qemu(name):
                    continue
                is_wedged = "post-copy failed" in state or (
                    host is source and state == "running (post-copy)"
                )
                with contextlib.suppress(VirshError):
                    if not is_wedged and host.job(name)["Job type"]:
                        afoot.append(f"libvirt has a job on {host.name}")
            if bool(state and not state.startswith("shut off")) != bool(host.qemu(name)):
                afoot.append(f"libvirt is wrong about the QEMU on {host.name}")
            under_way = [m for m in host.agent.migrations() if not m.outcome]
            afoot += [
                f"{host.name} is in {m.phase}, waiting for {m.waiting_for}" for m in under_way
            ]
        return states, afoot

    def _settle(self, attempt, words):
        move, may_be_paused = attempt.move, attempt.may_be_paused
        seen, since, afoot = None, 0, []

        def is_settled():
            nonlocal seen, since, afoot
            with contextlib.suppress(VirshError, ApiError):
                states, afoot = self._look(move.source)
                if states != seen or (afoot and not _awaits_choice(attempt, states, afoot)):
                    seen, since = states, time.monotonic()
                are_well = all(_is_well(state, may_be_paused) for state in states.values())
                if not afoot and len(states) <= 1 and are_well:
                    return True
                if time.monotonic() > since + _STUCK_S:
                    words.extend(filter(None, [self._intervene(attempt, states, afoot)]))
                    since = time.monotonic()

        try:
            wait_until(
                is_settled, "the move to settle", timeout=40 if self._native else 120, every=0.1
            )
        except RigError as error:
            if self._native:
                words[:] = ["STUCK"]
                return None
            where = {host.name: state for host, state in (seen or {}).items()}
            raise RigError(
                f"{error}: {where}, {afoot} after {words}; virsh said: {move.said()}"
            ) from None
        return next(iter(seen), None)

    def _intervene(self, attempt, states, afoot):
        """Does what libvirt's manual or docs/recovery.md asks of an operator, if anything."""
        if not self._native and not needs_operator(attempt, states, afoot):
            return None
        name, source, destination = self._domain.name, attempt.source, attempt.destination
        for host in (host for host, state in states.items() if state.startswith("shut off")):
            host.kill_libvirtd()
            host.start_libvirtd()
            return "after a restart of a libvirtd that still listed it as shut off"
        if states.get(destination) == _NEVER_STARTED and not destination.qemu(name):
            destination.kill_libvirtd()
            subprocess.run(
                [*destination.wrapper, "rm", f"/run/libvirt/qemu/{name}.xml"], check=True
            )
            destination.start_libvirtd()
            return "after libvirt was made to forget a QEMU that never started"
        if len(states) == 2 and "post-copy failed" in str(states.values()):
            Move(
                self._domain, source, destination, "--postcopy", "--postcopy-resume"
            ).process.wait()
            return "after --postcopy-resume"
        if states.keys() == {source} and states[source].startswith("running (post-copy"):
            source.kill_libvirtd()
            status = f"/run/libvirt/qemu/{name}.xml"
            subprocess.run(
                [*source.wrapper, "sed", "-i", r"/<job /,/<\/job>/d", status], check=True
            )
            source.start_libvirtd()
            source.virsh(f"suspend {name}; resume {name}")
            return "after libvirt was made to forget its job"
        if running := [host for host, state in states.items() if state.startswith("running")]:
            (source if running[-1] is destination else destination).virsh("destroy", name)
            return "after `virsh destroy` of the copy that did not run"
        if len(states) == 2:
            (source if attempt.succeeded_at else destination).virsh("destroy", name)
            return "after `virsh destroy` of one of two paused copies"
        next(iter(states)).virsh("resume", name)
        return "after `virsh resume`"

    def _check_agents(self, move, owner):
        name = self._domain.name

        def agree():
            states = [[vm.state for vm in host.agent.vms().values()] for host in self._hosts]
            return states == [["running"] * (host is owner) for host in self._hosts]

        wait_until(agree, "the agents to agree with libvirt", every=0.05)
        outcomes = {m.outcome for host in self._hosts for m in move.migrations(host)}
        if "lost" in outcomes or (owner is move.source and "completed" in outcomes):
            raise RigError(f"{name} is on {owner.name}, but the agents say {outcomes}")
        if owner is move.source or outcomes - {"unknown"} == {"completed"}:
            return []
        if "completed" in outcomes or move.why_native() is None:
            raise RigError(f"{name} has moved, but the agents say {outcomes}")
        return ["by QEMU's own migration"]


def needs_operator(attempt, states, afoot):
    """Whether the table in docs/recovery.md has these states, after this try's fault.

    No postcopy is in it, nor a copy beside one that runs, nor anything after a fault of an agent.
    """
    trouble, source, destination = attempt.trouble, attempt.source, attempt.destination
    at_source, at_destination = states.get(source, ""), states.get(destination, "")
    if afoot:
        return _awaits_choice(attempt, states, afoot)
    if at_destination == _NEVER_STARTED:
        is_due = trouble.kills_libvirtd("destination") and not at_source.startswith("shut off")
        return is_due and not destination.qemu(attempt.domain.name)
    if at_source.startswith("shut off"):
        has_moved = _is_well(at_destination, attempt.may_be_paused)
        return has_moved and trouble.postcopy and trouble.severs_libvirt
    is_paused = at_source.startswith("paused") and _is_well(at_source, True)
    # Until the offer, the agent itself runs a domain that stays.
    is_due = trouble.orphans_source and attempt.move.was_offered()
    return is_paused and not at_destination and is_due


def _awaits_choice(attempt, states, afoot):
    """libvirt has lost track of a paused domain's move, and left both copies, as it does natively.

    It has no job, and both agents wait for the operator to choose one.
    """
    source, destination = attempt.source.name, attempt.destination.name
    waits = {
        f"{source} is in handover, waiting for the VM's manager to say where it is to run",
        f"{destination} is in handover, waiting for {source} to hand the VM over",
    }
    are_paused = [_is_well(state, True) and state.startswith("paused") for state in states.values()]
    is_due = attempt.arrives_paused and attempt.trouble.severs_libvirt
    return is_due and are_paused == [True, True] and set(afoot) == waits


def _is_well(state, may_be_paused):
    if state.startswith("paused"):
        return may_be_paused and "post-copy" not in state and state != _NEVER_STARTED
    return state.startswith("running") and "post-copy" not in state


def _run_id(client):
    """None if the guest goes down while it is asked."""
    with contextlib.suppress(redis.ConnectionError):
        return client.run_id()
