"""Moves a loaded domain back and forth with `virsh migrate`, under faults and while all that can
change does. It must never run twice, read a wrong byte, be lost or be seen by others, and libvirt
and pageferry must agree on its host."""

import collections
import contextlib
import itertools
import random
import re
import time

from qemu import Client
from rig import Rig, RigError
from rig.units import MiB

from . import EMULATOR, NATIVE, Cloud, LoadedDomain, VirshError, last_move
from .attempt import Attempt
from .change import NO_CAPS, with_changes
from .cloud import PATIENCE
from .intruder import TENANT_UID
from .referee import Referee
from .trouble import MBIT, NO_FAULT, draw
from .wiretap import Wiretap

# After so many moves in a row that left the domain where it was, one without a fault must succeed.
_MOST_STAYS = 3
_SETTINGS = {"link.rate": f"{MBIT}Mbit", "migration.peer_timeout": "5s", "log_level": "debug"}
# The intruders' users may stand for any other VM, so only the rule for domains keeps them out.
_USERS = {
    "local.vmm_users": ["libvirt-qemu", TENANT_UID],
    "local.vm_owners": ["*:libvirt-qemu", f"*:{TENANT_UID}"],
}
# A little more than `link.silence`, by default and in PATIENCE.
_SILENCE_S, _PATIENT_SILENCE_S = 0.5, 5.5


class _Gone(Exception):
    """The domain has to be booted again."""


class Chaos:
    """Two hosts and a domain, for the length of a `with`. `tally` counts what the verdicts say."""

    def __init__(
        self, memory="huge", native=False, keep_logs=None, is_patient=False, tally=None, vcpus=2
    ):
        self._memory, self._native, self._keep_logs = memory, native, keep_logs
        self._is_patient, self._vcpus = is_patient, vcpus
        self.tally = collections.Counter() if tally is None else tally

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            settings = _SETTINGS | (PATIENCE if self._is_patient else {})
            rig = stack.enter_context(Rig(config=settings, keep_logs=self._keep_logs))
            user = "root" if self._native else "libvirt-qemu"
            cloud = Cloud(rig, qemu_user=user, keepalive_s=30 if self._is_patient else 1)
            self.hosts = cloud.hosts("alpha", "beta", config=_USERS)
            for host in self.hosts:
                host.limit(MBIT)
                host.keep_log("db1-console")
                log = rig.directory / f"{host.name}-qmp.log"
                stack.callback(lambda h=host, log=log: log.write_text("\n".join(h.dialogue())))
            options = dict(memory=self._memory, emulator=NATIVE if self._native else EMULATOR)
            self.domain = LoadedDomain(
                cloud, load_mib=48, churn_mib=16, vcpus=self._vcpus, **options
            )
            self.domain.fields["on_reboot"] = "restart"
            if self.domain.memory == "huge":  # For the intruder.
                rig.reserve(2 * MiB, self.domain.fields["mib"] * MiB)
            wiretap = stack.enter_context(Wiretap(cloud, self.hosts[0]))
            self.referee = Referee(self.domain, self._native, wiretap)
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._stack.close()

    def shuttle(self, tries, moves):
        """Makes each try, a Trouble with its Changes, until the tally has that many moves."""
        while self.tally["moved"] < moves:
            self._boot()
            with contextlib.suppress(_Gone), Client(self.domain.cloud) as client:
                self._shuttle(client, tries, moves)
                self.tally["acknowledged writes checked"] += client.writes
                return

    def _boot(self):
        for host in self.hosts:
            with contextlib.suppress(VirshError):
                host.virsh("destroy", self.domain.name)
        self.referee.vcpus.forget()
        self.domain.boot(self.hosts[0])

    def _shuttle(self, client, tries, moves):
        (source, destination), stays = self.hosts, 0
        silence_s = _PATIENT_SILENCE_S if self._is_patient else _SILENCE_S
        for trouble, changes in tries:
            if stays == _MOST_STAYS:
                trouble, changes = trouble._replace(phase="start", fault=NO_FAULT, length_s=0), []
            attempt = Attempt(self.domain, source, destination, client, trouble, changes, silence_s)
            if self._try(attempt, client) is destination:
                source, destination, stays = destination, source, 0
            else:
                stays += 1
            if self.tally["moved"] >= moves:
                return

    def _try(self, attempt, client):
        """Returns the host that has the domain afterwards."""
        began = time.monotonic()
        print(f"{self.tally['moved']:3}  {attempt}: ", end="", flush=True)
        self.tally["tries"] += 1
        run_id = self.referee.before_reboot(attempt, client)
        for speed in NO_CAPS:  # After a move that failed, libvirt puts back the cap it began with.
            attempt.source.virsh("migrate-setspeed", attempt.domain.name, *speed)
        with attempt.made(self.referee.vcpus):
            verdict = self.referee.judge(attempt)
        if verdict.owner:
            self.tally["acknowledged writes checked"] += self.referee.check_guest(
                attempt, client, run_id, verdict
            )
        print(f"{verdict} ({time.monotonic() - began:.1f} s)", flush=True)
        self.tally.update(verdict.words)
        if not verdict.owner:
            raise _Gone
        return verdict.owner


def draw_tries(seed, only="", changes=""):
    """Yields a seed's troubles and their changes, of those whose lines match."""
    drawn = itertools.islice(draw(random.Random(seed)), 1_000_000)
    troubles = (trouble for trouble in drawn if re.search(only, str(trouble)))
    return with_changes(troubles, random.Random(f"changes {seed}"), changes)


def run(
    moves,
    seed,
    only,
    memory,
    native,
    keep_logs,
    is_patient=False,
    changes="none",
    go_on=False,
    vcpus=2,
):
    tries, tally = draw_tries(seed, only, changes), collections.Counter()
    for number in itertools.count(1):
        logs = keep_logs and f"{keep_logs}/{number}" if go_on else keep_logs
        try:
            with Chaos(memory, native, logs, is_patient, tally, vcpus) as chaos:
                chaos.shuttle(tries, moves)
                if not native:
                    hosts = sorted(chaos.hosts, key=lambda host: not host.qemu(chaos.domain.name))
                    last_move.play(chaos.domain, *hosts)
            break
        except RigError as error:
            if not go_on:
                raise
            print(f"FAILED in try {tally['tries']}, on rig {number}: {error}", flush=True)
            tally["FAILED"] += 1

    print("", *(f"{count:9,}  {what}" for what, count in tally.most_common()), sep="\n")
    if tally["FAILED"]:
        raise RigError(f"{tally['FAILED']} of {tally['tries']} tries")
    if not native:
        print("OK: it never ran twice, was never lost or seen by others, and read no wrong byte.")
