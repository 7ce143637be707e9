"""Moves a loaded domain back and forth with `virsh migrate`, with a fault in every move. It must
never run twice, read a wrong byte or be lost, and libvirt and pageferry must agree on its host."""

import collections
import contextlib
import itertools
import random
import re
import threading
import time

from qemu import Client
from rig import Rig, RigError, wait_until

from . import EMULATOR, NATIVE, Cloud, LoadedDomain, Move, VirshError
from .cloud import PATIENCE
from .referee import Referee
from .trouble import NO_FAULT, PHASES, draw

# Slow enough that precopy, the pause without postcopy, and postcopy each last for a while.
_MBIT = 1000
_DOWNTIME_MS = 2000
# After so many moves in a row that left the domain where it was, one without a fault must succeed.
_MOST_STAYS = 3
_SETTINGS = {"link.rate": f"{_MBIT}Mbit", "migration.peer_timeout": "5s", "log_level": "debug"}


def _switch_over_soon(source, name, is_over):
    """Keeps trying, since the fault may hit this too, and a move can outlive its virsh."""
    while not is_over.wait(0.02):
        with contextlib.suppress(VirshError):
            if source.job(name).get("memory_processed") and not is_over.wait(0.5):
                return source.virsh("migrate-postcopy", name)


def _await_phase(move, referee, phase):
    """Returns early if the move ends, or skips that phase."""
    changes = len(referee.vcpus.changes())

    def has_begun():
        if phase == "prepare":
            return move.destination.qemu(move.domain.name)
        return len(referee.vcpus.changes()) - changes > PHASES.index(phase) - PHASES.index(
            "handover"
        )

    if phase == "precopy":
        with contextlib.suppress(RigError):
            move.await_progress()
    elif phase != "start":
        wait_until(lambda: has_begun() or not move.process.alive, phase, every=0.001)


def _move(domain, source, destination, referee, trouble):
    source.virsh("migrate-setmaxdowntime", domain.name, 1 if trouble.postcopy else _DOWNTIME_MS)
    flags = ["--postcopy"] * trouble.postcopy + ["--p2p"] * trouble.p2p
    move = Move(domain, source, destination, *flags)
    is_over = threading.Event()
    operator = threading.Thread(target=_switch_over_soon, args=[source, domain.name, is_over])
    if trouble.postcopy:
        operator.start()
    try:
        _await_phase(move, referee, trouble.phase)
        time.sleep(trouble.delay_s)
        trouble.strike(move)
        move.process.wait()
        return move, referee.judge(move)
    finally:
        is_over.set()
        if trouble.postcopy:
            operator.join()


def _boot(domain, host, referee):
    for each in domain.cloud.members:
        with contextlib.suppress(VirshError):
            each.virsh("destroy", domain.name)
    referee.vcpus.forget()
    domain.boot(host)


def _shuttle(domain, hosts, referee, troubles, moves, tally):
    """Returns once the domain has moved that often in all, or is gone."""
    (source, destination), stays = hosts, 0
    with contextlib.suppress(_Gone), Client(domain.cloud) as client:
        while tally["moved"] < moves:
            trouble, began = next(troubles), time.monotonic()
            if is_calm := stays == _MOST_STAYS:
                trouble = trouble._replace(phase="start", fault=NO_FAULT, length_s=0)
            print(f"{tally['moved']:3}  {trouble}: ", end="", flush=True)
            move, verdict = _move(domain, source, destination, referee, trouble)
            print(f"{verdict} ({time.monotonic() - began:.1f} s)", flush=True)
            tally.update(verdict.words)
            if not verdict.owner:
                raise _Gone
            if verdict.owner is destination:
                source, destination, stays = destination, source, 0
            elif is_calm:
                raise RigError(f"a move without a fault has failed: {move.said()}")
            else:
                stays += 1
            client.await_writes()
            domain.audit()
    tally["acknowledged writes checked"] += client.writes


class _Gone(Exception):
    """The domain has to be booted again."""


def run(moves, seed, only, memory, native, keep_logs, is_patient=False):
    drawn = itertools.islice(draw(random.Random(seed)), 1_000_000)
    troubles = (trouble for trouble in drawn if re.search(only, str(trouble)))
    tally = collections.Counter()
    with Rig(config=_SETTINGS | (PATIENCE if is_patient else {}), keep_logs=keep_logs) as rig:
        cloud = Cloud(
            rig, qemu_user="root" if native else "libvirt-qemu", keepalive_s=30 if is_patient else 1
        )
        hosts = cloud.hosts("alpha", "beta")
        for host in hosts:
            host.limit(_MBIT)
        options = dict(memory=memory, emulator=NATIVE if native else EMULATOR)
        domain = LoadedDomain(cloud, load_mib=48, churn_mib=16, **options)
        referee = Referee(domain, native)
        try:
            while tally["moved"] < moves:
                _boot(domain, hosts[0], referee)
                _shuttle(domain, hosts, referee, troubles, moves, tally)
        finally:
            for host in hosts:
                (rig.directory / f"{host.name}-qmp.log").write_text("\n".join(host.dialogue()))

    print("", *(f"{count:9,}  {what}" for what, count in tally.most_common()), sep="\n")
    if not native:
        print("OK: it never ran twice, was never lost, and read no wrong byte.")
