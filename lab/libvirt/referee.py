"""Judges a move that faults have hit, from what QEMU, libvirt and the agents each say."""

import contextlib
import subprocess
import time
from typing import NamedTuple

from rig import ApiError, RigError, wait_until

from .host import LibvirtHost, VirshError
from .move import Move
from .vcpu_log import VcpuLog

# What stays as it is for this long, with no job and no migration, waits for an operator.
_STUCK_S = 3
# libvirt says so for good if it was killed just before it ran the emulator.
_NEVER_STARTED = "paused (starting up)"


class Verdict(NamedTuple):
    """`owner` is the host that runs the domain now, if any, and `words` say how that came about."""

    owner: LibvirtHost | None
    words: list

    def __str__(self):
        return ", ".join(self.words)


class Referee:
    """It raises RigError at what pageferry must not do. With `native` it only reports."""

    def __init__(self, domain, native):
        self._domain, self._native, self._hosts = domain, native, domain.cloud.members
        self.vcpus = VcpuLog(domain)

    def judge(self, move):
        """Waits until all has settled, doing what libvirt leaves to an operator."""
        words = []
        owner = self._settle(move, words)
        if words != ["STUCK"]:
            words.insert(0, "LOST" if not owner else "stayed" if owner is move.source else "moved")
        wrong = self.vcpus.second_run() or (not owner and "it is lost")
        if wrong and not self._native:
            raise RigError(f"{wrong}; virsh said: {move.said()}")
        if self.vcpus.second_run():
            return Verdict(None, ["RAN TWICE", *words[1:]])
        if not self._native:
            words += self._check_agents(move, owner)
        return Verdict(owner, list(dict.fromkeys(words)))

    def _look(self, source):
        """libvirt's word for the domain on each host that has it, and what is still going on."""
        name, states, afoot = self._domain.name, {}, []
        for host in self._hosts:
            if state := host.state(name):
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

    def _settle(self, move, words):
        seen, since, afoot = None, 0, []

        def is_settled():
            nonlocal seen, since, afoot
            with contextlib.suppress(VirshError, ApiError):
                states, afoot = self._look(move.source)
                if states != seen or afoot:
                    seen, since = states, time.monotonic()
                if not afoot and len(states) <= 1 and all(map(_is_well, states.values())):
                    return True
                if time.monotonic() > since + _STUCK_S:
                    words.append(self._intervene(move, states))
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

    def _intervene(self, move, states):
        """Does what libvirt's manual or docs/libvirt.md asks of an operator."""
        name, source, destination = self._domain.name, move.source, move.destination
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
            destination.virsh("destroy", name)
        next(iter(states.keys() & {source} or states)).virsh("resume", name)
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


def _is_well(state):
    return state.startswith("running") and "post-copy" not in state
