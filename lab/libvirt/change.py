"""What an operator, the guest or a neighbour may do around a move, and when.

A change is a generator, which is given the Attempt and its value. One that lasts yields between its
start and its end.
"""

import contextlib
import re
import subprocess
import time
from typing import Callable, NamedTuple

from qemu.guest import REBOOT_PORT
from rig import ApiError, RigError, wait_until

from .host import QEMU_UID, VirshError
from .intruder import TENANT_UID, Intruder, ticket_of
from .trouble import DOWNTIME_MS, MBIT, NO_FAULT, Trouble

# In MiB a second. It is libvirt's own figure for "no cap".
NO_CAPS = ([8796093022207], [0, "--postcopy"])
# Longer than any fault keeps a libvirtd away.
_INSIST_S = 20
# For how long an operator watches a move that does not converge, before pausing the domain.
_WATCH_S = 4
_AGENTS_PORTS = "7420-7421"
# What virsh says if its libvirtd dies or hangs over a command, which may so have been carried out.
_NO_ANSWER = re.compile("Disconnected from|End of file|Cannot recv data|keepalive timeout")

# A change "before" has begun when `virsh migrate` starts, and "after" begins as that exits. With
# "pass 2" the dirty log comes on. "offer" begins when the source's QEMU hears that the
# destination may run the domain. The others are as in trouble.py.
_EARLY = ("before", "start", "prepare", "precopy")
_LATE = ("precopy", "pass 2", "handover", "offer", "resumed")
_DURING = ("start", "prepare", *_LATE)
_ALWAYS = ("before", *_DURING, "after")
# libvirt would run a command at the start of a move ahead of it, which is the same as "before".
_AROUND = ("before", "before", *_LATE, "after", "after")


def _try(host, *command):
    """Returns what virsh prints, or None if it is refused, as much is during a move."""
    with contextlib.suppress(VirshError):
        return host.virsh(*command)


def _may_have_obeyed(host, *command):
    """For a command that prints nothing if it succeeds. False if it surely had no effect."""
    try:
        return host.virsh(*command) == ""
    except VirshError as error:
        return "failed to connect" not in str(error) and bool(_NO_ANSWER.search(str(error)))


def _insist(attempt, *command):
    """Repeats a command at the source until it is obeyed, or the domain has left. Returns whether
    it was obeyed."""
    source, name, said = attempt.source, attempt.domain.name, None

    def is_done():
        nonlocal said
        return not source.qemu(name) or (said := _try(source, *command)) is not None

    wait_until(is_done, f"virsh {command[0]}", timeout=_INSIST_S, every=0.05)
    return said is not None


def _monitor(host, name, command):
    """Runs a command of QEMU's human monitor, which says nothing if it succeeds."""
    return _try(host, "qemu-monitor-command", "--hmp", name, command) == ""


# Rates and the downtime.


def _cap(attempt, mib):
    name = attempt.domain.name
    for flags in ([], ["--postcopy"]):
        _try(attempt.source, "migrate-setspeed", name, mib, *flags)
    yield
    for speed in NO_CAPS:
        _insist(attempt, "migrate-setspeed", name, *speed)


def _set_link(attempt, mbit):
    attempt.source.limit(mbit)
    yield
    attempt.source.limit(MBIT)


def _allow_downtime(attempt, ms):
    """The busy guest may never fit in it. A paused one does, so the move has to end then."""
    name = attempt.domain.name
    _try(attempt.source, "migrate-setmaxdowntime", name, ms)
    yield
    if attempt.trouble.postcopy or ms >= DOWNTIME_MS:
        return
    deadline = time.monotonic() + _WATCH_S
    while attempt.source.qemu(name) and time.monotonic() < deadline:
        time.sleep(0.05)
    if _insist(attempt, "suspend", name):
        attempt.may_be_paused = True


# Whether the guest runs.


def _pause(attempt, _):
    if _may_have_obeyed(attempt.source, "suspend", attempt.domain.name):
        attempt.may_be_paused = True
        if not attempt.move:
            attempt.paused_at = time.time()
    yield


def _pause_and_resume(attempt, _):
    yield from _pause(attempt, None)
    _try(attempt.owner(), "resume", attempt.domain.name)


def _add_flag(attempt, flag):
    attempt.may_be_paused |= flag == "--suspend"
    attempt.flags.append(flag)
    yield


def _reset(attempt, _):
    attempt.may_reboot = _may_have_obeyed(attempt.owner(), "reset", attempt.domain.name)
    yield


def _reset_by_monitor(attempt, _):
    command = ["qemu-monitor-command", "--hmp", attempt.domain.name, "system_reset"]
    attempt.may_reboot = _may_have_obeyed(attempt.owner(), *command)
    yield


def _reboot(attempt, _):
    domain = attempt.domain
    with contextlib.suppress(OSError), domain.cloud.connect(REBOOT_PORT, 2, domain.address):
        attempt.may_reboot = attempt.will_reboot = True
    yield


# Copies that QEMU makes. Each is read: at once, or by the Attempt's `revert` after the verdict.


def _save_and_restore(attempt, _):
    host, image = attempt.owner(), attempt.domain.cloud.storage / "saved"
    if _try(host, "save", attempt.domain.name, image) is not None:
        host.virsh("restore", image)
        attempt.notes.append("restored")
    yield


def _snapshot_live(attempt, _):
    """QEMU's own live migration, to a file. The guest only reads its disk, so that is left out."""
    name, image, writes = attempt.domain.name, attempt.domain.cloud.storage / "live", attempt.writes
    image.unlink(missing_ok=True)
    # After many short passes QEMU 7.2's copy is wrong under TCG, also without pageferry.
    _try(attempt.owner(), "migrate-setmaxdowntime", name, 60_000)
    parts = ["--memspec", f"file={image}", "--diskspec", "vda,snapshot=no"]
    command = ["snapshot-create-as", name, "--live", "--no-metadata", *parts]
    if _try(attempt.owner(), *command) is not None:
        attempt.copy = writes, lambda host: host.virsh(f"destroy {name}; restore {image}")
    yield


def _snapshot(attempt, by_monitor):
    host, name, writes = attempt.owner(), attempt.domain.name, attempt.writes
    tag = f"at-{time.time_ns()}"

    def revert(host):
        for command in (f"loadvm {tag}", f"delvm {tag}"):
            if said := host.virsh("qemu-monitor-command", "--hmp", name, command):
                raise RigError(f"QEMU cannot read its own snapshot: {said}")

    if (
        _monitor(host, name, f"savevm {tag}")
        if by_monitor
        else _try(host, "snapshot-create-as", name, tag, "--no-metadata") is not None
    ):
        attempt.copy = writes, revert
    yield


# Orders that must not cost the domain.


def _cancel(attempt, _):
    with contextlib.suppress(VirshError):
        attempt.move.abort()
    yield


def _abandon_once(attempt, host):
    with contextlib.suppress(ApiError):
        host.agent.abandon(attempt.domain.name)
        attempt.notes.append(f"abandoned at {host.name}")


def _abandon(attempt, end):
    """While the agents are in touch, no moment is right for it."""
    for _ in range(50):
        _abandon_once(attempt, getattr(attempt, end))
        time.sleep(0.005)
    yield


def _abandon_alone(attempt, end):
    """With the other agent silent, it may lose the domain only after the handover."""
    host = getattr(attempt, end)
    (other,) = {attempt.source, attempt.destination} - {host}
    other.agent.pause()
    time.sleep(attempt.silence_s)
    with contextlib.suppress(ApiError):
        if host.agent.status(attempt.domain.name).phase != "postcopy":
            _abandon_once(attempt, host)
    yield
    other.agent.resume()


def _stall_source(attempt, _):
    attempt.source.agent.pause()
    yield
    attempt.source.agent.resume()


# Attacks.


def _reset_agents_ports(attempt, _):
    """libvirt's own connections, and so QEMU's own migration, still get through."""

    def run(command):
        subprocess.run([*attempt.source.wrapper, *command.split()], capture_output=True, check=True)

    rule = f"ipproto tcp dport {_AGENTS_PORTS} prohibit"
    run(f"ip rule add {rule}")
    run("ss -tK dport = :{} or dport = :{}".format(*_AGENTS_PORTS.split("-")))
    yield
    run(f"ip rule delete {rule}")


class _Pose(NamedTuple):
    user: str
    act: str
    end: str

    def __str__(self):
        return f"of {self.user} that {self.act} at the {self.end}"


_USERS = {"another tenant": TENANT_UID, "libvirt-qemu": QEMU_UID}
# The poses that have most to gain are listed twice.
_POSES = [
    _Pose(user, act, end)
    for user in _USERS
    for act, end in (
        *[("waits", "destination"), ("claims", "destination")] * 2,
        *[("steers", "destination"), ("claims", "source"), ("steers", "source")],
    )
]


def _lie_in_wait(attempt, pose):
    domain, host = attempt.domain, getattr(attempt, pose.end)
    (other,) = {attempt.source, attempt.destination} - {host}
    ticket = ticket_of(attempt.source.virsh("domuuid", domain.name))
    steers_to, claims = other.address * (pose.act == "steers"), pose.act == "claims"
    attempt.intruder = Intruder(
        domain, host, _USERS[pose.user], domain.name, ticket, steers_to, claims
    )


def _intrude(attempt, _):
    attempt.intruder.begin()
    yield


class _Kind(NamedTuple):
    """A change that `needs` one thing is never drawn with a fault or a change that `upsets` it, and
    two that `hold` the same are not drawn together. `holds` may be several words. If it
    `may_stay`, the move may fail by it. `prepare` is called before the try, for what takes long.
    """

    do: Callable
    phases: tuple
    values: tuple = (None,)
    holds: str = ""
    needs: str = ""
    upsets: str = ""
    may_stay: bool = False
    prepare: Callable = None


# libvirt refuses postcopy for a domain that is to arrive paused, so that needs "plain". It loses a
# transient domain if a libvirtd dies during `save`, and keeps jobs for good when its own peer is
# lost, so its copies need "libvirt". `abandon` needs "agents" that nothing else keeps apart.
_KINDS = {
    "cap at {} MiB/s and lift": _Kind(_cap, ("before", *_DURING), (1, 20, 60), "cap"),
    "set the link to {} Mbit": _Kind(
        _set_link, ("before", *_DURING), (20, 200, 10_000), "link", upsets="agents"
    ),
    "allow {} ms": _Kind(_allow_downtime, _DURING, (1, 5, 300, 60_000), "downtime", may_stay=True),
    "add --auto-converge": _Kind(_add_flag, ("before",), ("--auto-converge",), "throttle"),
    "add --suspend": _Kind(_add_flag, ("before",), ("--suspend",), "pause", "plain"),
    "move it paused": _Kind(_pause, ("before",), holds="pause", needs="plain"),
    "pause": _Kind(_pause, _LATE, holds="pause"),
    "pause and resume": _Kind(_pause_and_resume, (*_LATE, "after"), holds="pause"),
    "virsh reset": _Kind(_reset, _AROUND, holds="memory", needs="libvirt"),
    "reset by the monitor": _Kind(_reset_by_monitor, _LATE, holds="memory", may_stay=True),
    "reboot from within": _Kind(_reboot, _ALWAYS, holds="memory"),
    "save and restore": _Kind(_save_and_restore, _AROUND, holds="memory", needs="libvirt"),
    "snapshot live": _Kind(_snapshot_live, _AROUND, holds="memory downtime", needs="libvirt"),
    "snapshot": _Kind(_snapshot, _AROUND, (False,), "memory", "libvirt"),
    "savevm by the monitor": _Kind(_snapshot, _LATE, (True,), "memory", may_stay=True),
    "cancel": _Kind(_cancel, _LATE, holds="cancel", may_stay=True),
    "abandon at the {}": _Kind(_abandon, _DURING, ("source", "destination"), "agent", "agents"),
    "abandon at the {} with its peer stopped": _Kind(
        _abandon_alone,
        (*_LATE, "offer"),
        ("source", "destination", "destination"),
        "agent",
        "agents",
        may_stay=True,
    ),
    "stall the source's agent": _Kind(
        _stall_source, (*_LATE, "offer"), holds="agent", needs="agents", may_stay=True
    ),
    "reset the agents' ports": _Kind(
        _reset_agents_ports, ("before", *_DURING), holds="ports", upsets="agents", may_stay=True
    ),
    "a VMM {}": _Kind(_intrude, (*_EARLY, *_ALWAYS), _POSES, "intruder", prepare=_lie_in_wait),
}


class Change(NamedTuple):
    """It comes `delay_s` into a phase. If it lasts, it does so for `length_s`."""

    name: str
    phase: str
    value: object = None
    delay_s: float = 0
    length_s: float = 0

    def __str__(self):
        when = self.phase if self.phase in ("before", "after") else f"in {self.phase}"
        return f"{self.name.format(self.value)} {when} +{1e3 * self.delay_s:.0f} ms"

    @property
    def kind(self):
        return _KINDS[self.name]

    @property
    def orders_reboot(self):
        return self.kind.do in (_reset, _reset_by_monitor, _reboot)


def _upset_by(trouble):
    patterns = {
        "plain": "^postcopy",
        "libvirt": "libvirtd|link|connections|virsh",
        "agents": "agent|link|connections",
    }
    return {what for what, pattern in patterns.items() if re.search(pattern, str(trouble))}


def _draw_one(dice):
    name = dice.choice(list(_KINDS))
    phase = dice.choice(_KINDS[name].phases)
    return Change(
        name,
        phase,
        dice.choice(_KINDS[name].values),
        # libvirt takes up an offer within some tens of milliseconds.
        delay_s=dice.uniform(0, 0.005 if phase == "offer" else dice.choice((0.005, 0.05, 1))),
        length_s=dice.uniform(0.05, dice.choice((1, 3))),
    )


def _draw_for(trouble, dice, only):
    """Up to four changes that go with the trouble and with each other."""
    wanted, changes = dice.randint(trouble.fault == NO_FAULT, 4), []
    for change in (_draw_one(dice) for _ in range(200)):
        kinds = [each.kind for each in (*changes, change)]
        upset = _upset_by(trouble) | {kind.upsets for kind in kinds if kind.upsets}
        held = [what for kind in kinds for what in kind.holds.split()]
        fits = len(set(held)) == len(held)
        fits &= not any(kind.needs in upset for kind in kinds)
        if fits and len(changes) < wanted and re.search(only, str(change)):
            changes.append(change)
    return changes


def with_changes(troubles, dice, only):
    """Yields each trouble with the changes that go with it. Between them come as many moves that
    have changes alone. `dice` are not those of the troubles, whose draws so stay as they are."""
    for trouble in troubles:
        calm = Trouble(dice.random() < 0.3, "start", NO_FAULT, p2p=dice.random() < 0.5)
        if changes := _draw_for(calm, dice, only):
            yield calm, changes
        yield trouble, _draw_for(trouble, dice, only)
