"""Holds an episode's record against journal/measurements/promises-checked.md, by its numbers."""

from typing import NamedTuple

ENDS = ("source", "destination")
KEYS = 500
PAUSED_MODES = ("paused", "suspend")


class Breach(NamedTuple):
    rule: str
    detail: str


def _has_domain(host):
    return host["qemu"] or not (host["state"] or "shut off").startswith("shut off")


def is_at_rest(look):
    """One host has an ordinary domain, and nothing is going on."""
    holders = [look[end] for end in ENDS if _has_domain(look[end])]
    is_busy = any(
        look[end]["job"] or any(s.startswith(("in ", "silent")) for s in look[end]["agent"])
        for end in ENDS
    )
    if len(holders) != 1 or is_busy or not holders[0]["qemu"]:
        return False
    state = holders[0]["state"] or ""
    return state.startswith(("running", "paused")) and "post-copy" not in state


def _move(record):
    return next(call for call in record["calls"] if call.get("is_the_move"))


def _calls(record, word, end):
    words = [word] + ["qemu-monitor-command"] * (word == "resume")  # Only `cont` is given so.
    return [c for c in record["calls"] if c["words"][0] in words and c["end"] == end]


def _runs(record, end):
    """When the vCPUs started at that end in this episode."""
    return [at for at, e, _, runs in record["vcpus"] if runs and e == end and at > record["began"]]


def _runner(record):
    look = record["looks"]["in the end"]
    running = [end for end in ENDS if (look[end]["state"] or "").startswith("running")]
    return running[-1] if running and record["guest_answers"] else None


def _second_boots(record):
    """The fence admits one beside a guest that somebody has paused, which is then stale."""
    return [call for call in _calls(record, "create", "third") if call["status"] == 0]


def outcome(record):
    if _second_boots(record):
        return "booted afresh"
    return {"source": "stayed", "destination": "moved", None: "DOES NOT RUN"}[_runner(record)]


def _brief(look):
    def one(host):
        return (
            f"{host['state']}{', a job' * host['job']}{', a QEMU' * host['qemu']}, {host['agent']}"
        )

    return "; ".join(f"{end}: {one(look[end])}" for end in ENDS)


def one_runner(record):
    """P11, P74: a VM never runs in two places. Nor may an older copy run after a newer one."""
    running, history = None, []
    for _, _, qemu, runs in record["vcpus"]:
        if runs and (running not in (None, qemu) or qemu in history[:-1]):
            return f"{qemu} ran it, and so has {history[-1]}"
        running = qemu if runs else None if running == qemu else running
        history += [qemu] * (runs and history[-1:] != [qemu])


def never_lost(record):
    """P12, P74, P76, P77: under a real libvirtd no domain is lost, and a fault costs only time."""
    is_replaced = any(call["had_a_qemu"] for call in _second_boots(record))
    if not _runner(record) and not is_replaced:
        last = [call["said"] for call in record["calls"] if call.get("is_the_last")]
        return f"{_brief(record['looks']['in the end'])}; `virsh resume` said {last}"


def confirmed_writes(record):
    """P1, P2, P74: nothing that the guest has confirmed is undone, and it reads no wrong byte."""
    for number, count, replaced in record["writes"]:
        if number is None:
            return _runner(record) and f"the client's connection broke: {count}"
        if count != number or replaced != [number - KEYS] * (number > KEYS):
            return f"write {number} got the count {count}, and replaced {replaced}"
    return record.get("guest_says")


def success_is_final(record):
    """P76: once `virsh migrate` has succeeded, only libvirt runs the source again."""
    move = _move(record)
    asked = [call for call in _calls(record, "resume", "source") if call["status"] != 1]
    if move["status"] == 0 and not asked:
        runs = _runs(record, "source")
        since = [t for t in runs if t > move["answered"]] or runs[-1:]
        if _runner(record) == "source" or any(t > move["answered"] for t in runs):
            if not since or not all(_is_a_new_libvirtds_doing(record, t) for t in since):
                return "virsh succeeded, and the source has run it since"


def _is_a_new_libvirtds_doing(record, ran):
    """One that finds a move unconfirmed resumes the source, also after QEMU's own migration."""
    restarts = [
        fault["began"] + fault["length"]
        for fault in record["faults"]
        if fault["end"] == "source" and fault["kind"] in ("kill libvirtd", "restart libvirtd")
    ]
    sent = record.get("libvirtd_conts", [])
    return any(back < cont < ran + 0.001 for back in restarts for cont in sent)


def abort_holds(record):
    """P9, P38, P75: a cancel that is accepted before the handover leaves the VM at the source."""
    for call in _calls(record, "domjobabort", "source"):
        if call["status"] != 0 or _runner(record) != "destination":
            continue
        if call.get("phase_later") in ("precopy", "handover"):
            return f"domjobabort succeeded, and the move went on from {call['phase_later']}"
        # The source's agent did not say. Only a domain that moves paused may start much later.
        late = min(_runs(record, "destination")) - call["answered"]
        if "phase_later" not in call and late > 2 and record["plan"]["mode"] not in PAUSED_MODES:
            return f"domjobabort succeeded, and the destination ran the domain {late:.0f} s later"


def refusal_has_no_effect(record):
    """P75: a command that has failed has done nothing."""
    resumes = [c for c in _calls(record, "resume", "destination") if not c.get("is_the_last")]
    has_failed = resumes and all("has not handed it over" in call["said"] for call in resumes)
    if has_failed and record.get("source_ended_as") == "shutdown":
        return "`virsh resume` failed at the destination, and yet the source's copy has exited"


def paused_stays_paused(record):
    """P75: a domain that is moved paused runs only when somebody resumes it."""
    if record["plan"]["mode"] not in PAUSED_MODES:
        return None
    for end in ENDS if record["plan"]["mode"] == "paused" else ["destination"]:
        asked = [call["sent"] for e in ENDS for call in _calls(record, "resume", e)]
        if any(at < min(asked, default=at + 1) for at in _runs(record, end)):
            return f"the {end} ran it unasked"


def libvirt_agrees(record):
    """P74: libvirt and the agents agree on its host, with no job left over, and with no repair."""
    look = record["looks"]["in the end"]
    if _runner(record) and not is_at_rest(look):
        return _brief(look)


def agents_tell_the_truth(record):
    """P40: the outcomes say where the VM is."""
    look, runner = record["looks"]["in the end"], _runner(record)
    said = {outcome for end in ENDS for outcome in look[end]["agent"]} - {"unknown"}
    wrong = {"completed", "lost"} if runner == "source" else {"failed", "cancelled", "lost"}
    if runner and said & wrong:
        return f"it runs at the {runner}, and the agents say {said}"


def status_is_true(record):
    """P40: the source says truly whether a domain runs there, unless somebody has paused it."""
    said, state = record.get("source_says") or ("", "")
    is_meant = _calls(record, "suspend", "source")
    if "runs on at the source" in said and state != "running" and not is_meant:
        return f"`status` says that it runs on, and libvirt that it is {state}"
    if "STILL PAUSED" in said and state == "running":
        return "`status` says that it is still paused, and libvirt that it runs"


def commands_end(record):
    """P8, P12: nothing hangs once the faults are over."""
    for call in record["calls"]:
        if call["status"] is None:
            return f"`virsh {' '.join(call['words'])}` at the {call['end']} did not end"


def calm_moves_succeed(record):
    """P75: a move with no fault and no order succeeds."""
    if not record["plan"]["faults"] and not record["plan"]["orders"] and _move(record)["status"]:
        return _move(record)["said"]


def nothing_in_the_clear(record):
    """P79: no memory travels in the clear."""
    return ", ".join(record["in_the_clear"])


def no_second_boot(record):
    """P95: the fence lets no boot in during a move's pause. one_runner() judges all other boots."""
    if any(call["in_the_pause"] for call in _second_boots(record)):
        return "a third host has booted the domain in the handover"


RULES = [
    one_runner,
    never_lost,
    confirmed_writes,
    success_is_final,
    abort_holds,
    refusal_has_no_effect,
    paused_stays_paused,
    libvirt_agrees,
    agents_tell_the_truth,
    status_is_true,
    commands_end,
    calm_moves_succeed,
    nothing_in_the_clear,
    no_second_boot,
]


def breaches(record):
    found = ((rule, rule(record)) for rule in RULES)
    return [Breach(f"{r.__name__} ({r.__doc__.split(':')[0]})", text) for r, text in found if text]
