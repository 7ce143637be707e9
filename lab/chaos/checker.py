"""Holds a record against the promises. It reads nothing else, and starts no process.

Each check is named for its promise, and yields a sentence for each way in which it was broken.
"""

import math

from .story import SIDES, names_a_shortage, select, stories

_PHASES = ("prepare", "precopy", "handover", "postcopy", "ended")
_UNANSWERED = ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "UNKNOWN")
_TIMEOUTS = ("the handover took over", "gave up waiting")
_CAP_UNMET = ("over the cap of", "passed in the first pass")
# The stand-in's vCPUs run in slices of this length, and may be one ahead of a limit on dirtying.
_SLICE_S = 0.01
# Three touches of the largest record that any VM here writes.
_TOUCHES_UNDER_WAY_BYTES = 3 * 256 * 1024
# Precopy first gains what it can, and then watches the backlog before it slows all vCPUs. Passes
# that end closer together than this count as one chance, so a slow machine only has fewer.
_CHANCE_NS, _CHANCES_TO_THROTTLE = 250 * 10**6, 10
# An order takes a moment to reach the agent, which tells of an ending up to 2 s after deciding it.
_ORDER_LAG_NS = 3 * 10**9
# A handover needs both agents and both VMMs. So much of its timeout is enough, after any fault.
_PAUSE_TIMEOUT_NS, _HANDOVER_NS = 5 * 10**9, 5 * 10**8
# A new agent listens so soon, and then lists its VMs. For those it waits a second at most.
_LISTENS_NS, _LISTS_NS = 10**9, 2 * 10**9


def check(entries):
    """Returns the violations, as (promise, what happened)."""
    found = [(promise.__name__, what) for promise in _OF_EPISODES for what in promise(entries)]
    for story in stories(entries):
        for promise in _promises_for(story):
            found += [(promise.__name__, f"{story.vm} {story.id}: {w}") for w in promise(story)]
    return found


def _promises_for(story):
    if story.was_usurped:
        return [no_boot_beside_the_vm, never_runs_twice, pages_are_placed_once]
    return [p for p in _OF_MIGRATIONS if not (story.power_off and p in _OF_A_VM_THAT_LIVES_ON)]


def nothing_hangs(entries):
    yield from (hang["what"] for hang in select(entries, "hang"))


def nothing_crashes(entries):
    yield from (f"{crash['who']} exited with {crash['code']}" for crash in select(entries, "crash"))


def agents_hold_only_running_vms(entries):
    for agents in select(entries, "agents"):
        if agents["leaked"] or agents["attached"] != agents["running"]:
            yield f"after a round: {agents}"


def _was_killed_lately(entries, asked):
    """Whether that host's agent was killed during the request, or had not served metrics since."""
    served = (s["at_ns"] for s in select(entries, "scrape", host=asked["host"]) if "series" in s)
    since_ns = max((at_ns for at_ns in served if at_ns < asked["asked_ns"]), default=0)
    kills = select(entries, "harm", do="kill", host=asked["host"])
    # A kill is recorded just before it happens, so one more scrape may be answered.
    return any(since_ns - 10**9 < kill["at_ns"] < asked["at_ns"] for kill in kills)


def scrapes_are_answered_and_counters_never_fall(entries):
    latest = {}
    for scrape in select(entries, "scrape"):
        host = scrape["host"]
        if "error" in scrape:
            if not _was_killed_lately(entries, scrape):
                yield f"{host} did not answer a scrape: {scrape['error']}"
            continue
        series = scrape["series"]
        before = latest.get(agent := (host, series["process_start_time_seconds"]), {})
        yield from (f"{n} fell on {host}" for n in before if series.get(n, -1) < before[n])
        if series["pageferry_pages_placed_twice_total"]:
            yield f"{host} counts a page that was placed twice"
        latest[agent] = series


def good_certificates_are_taken(entries):
    for reload in select(entries, "reload"):
        if reload["verdict"] != "certificates replaced":
            yield f"{reload['host']} answered new certificates with: {reload['verdict']}"


def dry_runs_and_reports_make_sense(entries):
    for run in select(entries, "dry_run"):
        if reply := run.get("reply"):
            sound = reply["memory_bytes"] == run["memory"] and 0 < reply["total_s"] < math.inf
            sound &= reply["fits"] != bool(reply["obstacles"])
        else:
            sound = run["error"] in ("NOT_FOUND", "FAILED_PRECONDITION", *_UNANSWERED)
        if not sound:
            yield f"a dry run was answered so: {run}"
    for report in select(entries, "report"):
        # The others say that the agent is away, or does not know the migration.
        if not report["is_whole"] and report["code"] not in (3, 4):
            yield f"a report ended with {report['code']}: {report['message']}"


def no_wrong_read(story):
    for side in SIDES:
        if (story.remains(side) or {}).get("bad_reads"):
            yield f"the {side} counts {story.remains(side)['bad_reads']} wrong reads"


def memory_is_identical(story):
    for side in story.keepers:
        if not story.remains(side)["identical"]:
            yield f"the memory at the {side} is not known to be what the guest wrote"


def pages_are_placed_once(story):
    if any(status["placed_twice"] for status in story.statuses("destination")):
        yield "a page was placed twice"


def tracking_misses_no_write(story):
    """Only a move with `verify` can tell. A log that has missed a write here always says so."""
    if missed := max((status["missed_blocks"] for status in story.statuses("source")), default=0):
        yield f"tracking called {missed} blocks clean that had changed"


def never_runs_twice(story):
    if len(story.keepers) > 1 or any((story.remains(s) or {}).get("double_runs") for s in SIDES):
        yield "both VMMs ran the VM"
    resumed = story.first("destination", "resumed")
    if resumed < story.first("source", "paused"):
        yield "the destination resumed before the source paused"
    if resumed < math.inf and story.events("source", "resumed"):
        yield "both VMMs were resumed"


def no_boot_beside_the_vm(story):
    """Once a fresh boot has got in, the old copy is not running, and never runs again."""
    for boot in story.boots():
        resumes = (e["at_ns"] for side in SIDES for e in story.events(side, "resumed"))
        if boot["is_admitted"] and (story.keepers or max(resumes, default=0) > boot["at_ns"]):
            yield f"a boot got in ({boot['where']}), and the old copy ran beside it or after it"
        elif not boot["is_admitted"] and f"attaching {story.vm}: " not in boot["said"]:
            yield f"a boot ({boot['where']}) was neither admitted nor refused: {boot['said']}"


def a_power_off_is_no_loss(story):
    if not story.power_off:
        return
    truth = "cancelled" if story.power_off["side"] == "source" else "completed"
    # It may have failed just before, which fails_only_for_a_reason() judges.
    may_have_failed = truth == "cancelled"
    for side in SIDES:
        outcomes = story.outcomes(side)
        # A destination may never have heard of the move.
        has_heard = outcomes or side == "source" or story.events(side)
        if has_heard and outcomes != {truth} and not (may_have_failed and outcomes == {"failed"}):
            yield f"it was {truth}, and the {side} said {sorted(outcomes)}"
    for boot in story.boots():
        if not boot["is_admitted"]:
            yield f"it ran nowhere, and could not be started again: {boot['said']}"


def _was_destroyed(story):
    """Whether a host lost its part of the VM after the handover, which nothing can survive."""
    if story.first("destination", "resumed") < story.vmm_killed_ns("destination") < math.inf:
        return True
    return story.was_destroyed("source")


def never_lost(story):
    if not story.keepers and not _was_destroyed(story):
        yield "no VMM runs the VM, though no host was destroyed"


def only_an_operator_gives_up(story):
    """A VMM with a part of the VM is kept, and its host says why, until it is told otherwise."""
    if story.endings("destination") != ["discarded"] or not story.events("destination", "resumed"):
        return
    ordered = min((c["asked_ns"] for c in story.calls("abandon", "destination")), default=math.inf)
    if story.first("destination", "ended") < ordered:
        yield "the destination gave the VM up by itself"
    said = [s["waiting_for"] for s in story.statuses("destination") if s["at_ns"] < ordered]
    if not any("memory" in waiting_for for waiting_for in said):
        yield "the destination never said that it was waiting for memory"


def _cancel_was_forgotten(story):
    """The destination obeyed a cancel, and then had neither its VMM nor its disk to say so."""
    errors = {call.get("error") for call in story.calls("cancel", "destination")}
    if not {None, *_UNANSWERED} & errors or story.endings("destination") != ["discarded"]:
        return False
    gone_ns, kills = story.vmm_gone_ns("destination"), story.agent_kills("destination")
    after = [kill["disk"] for kill in kills if kill["at_ns"] >= gone_ns]
    # What an agent on a full disk knows dies with it.
    was_full = story.had_a_full_disk("destination", gone_ns)
    return any(disk != "intact" or was_full for disk in after)


def _names_its_vmm(story, reason):
    """One that was killed, or told to fail. A restarted agent may only have missed it."""
    if not story.told_to_fail and story.vmm_killed_ns("destination") == math.inf:
        return False
    return "VMM" in reason or any(story.agent_kills(side) for side in SIDES)


def _names_what_it_met(story, reason):
    """A shortage, or trouble with a VMM's socket or storage, may end a move if it says so."""
    return (
        (names_a_shortage(reason) and story.met("short", "short_vmm"))
        or ("connection broke" in reason and story.met("hang_up", "truncate"))
        or (f"the fence of {story.vm} cannot be used" in reason and story.storage_failed)
        or ("VMM protocol" in reason and story.met("truncate"))
        or ("no VMM is waiting" in reason and story.met("stall_vmm", "short", "short_vmm"))
    )


def _comparing_did_not_fit(story, failed_ns):
    """Whether it was too long for any orders under which the source may have given up."""
    undecided = (s["at_ns"] for s in story.statuses("source") if not s["outcome"])
    since_ns = max((at_ns for at_ns in undecided if at_ns < failed_ns), default=0) - _ORDER_LAG_NS
    if story.ordered("start_postcopy", since_ns):
        return False
    replaced = len(story.ordered("max_downtime_ms", since_ns)) - 1
    downtimes = story.ordered("max_downtime_ms", failed_ns)[replaced:]
    return any(0 < ms < story.seconds_to_compare * 1000 for ms in downtimes)


def _names_a_lost_log(story, reason):
    """Without postcopy, the pause may be too short to compare all memory."""
    if not story.first_orders or "without a dirty log" not in reason:
        return False
    was_late = "did not hand in" in reason and (story.impatient or story.met("stop"))
    was_lost = story.log_never_works or story.log_was_failed or was_late
    told = [s["at_ns"] for side in SIDES for s in story.statuses(side) if s["reason"] == reason]
    return was_lost and _comparing_did_not_fit(story, min(told))


def _had_no_time_to_hand_over(story, reason):
    """Faults on one host take turns, so several short ones can fill all of the pause."""
    if "the handover took over 5.00 s" not in reason:
        return False
    seen = [status["at_ns"] for status in story.statuses("source") if status["phase"] == "handover"]
    paused_ns = min([story.first("source", "paused"), *seen])
    if paused_ns == math.inf:
        return False
    pause = paused_ns, paused_ns + _PAUSE_TIMEOUT_NS
    # A slow agent makes outages longer, and that is its own fault.
    return story.undisturbed_ns(*pause) < _HANDOVER_NS and all(
        restart["listening_ns"] - restart["spawned_ns"] <= _LISTENS_NS
        and restart["at_ns"] - restart["listening_ns"] <= _LISTS_NS
        for restart in story.restarts(*pause)
    )


def fails_only_for_a_reason(story):
    for side in SIDES:
        for status in story.statuses(side)[-1:]:
            if status["outcome"] in ("cancelled", "failed", "lost") and not status["reason"]:
                yield f"the {side} gives no reason"
            timed_out = story.impatient and any(text in status["reason"] for text in _TIMEOUTS)
            excused = timed_out or _names_its_vmm(story, status["reason"])
            excused |= "has no record" in status["reason"] and _cancel_was_forgotten(story)
            excused |= _names_what_it_met(story, status["reason"])
            excused |= _had_no_time_to_hand_over(story, status["reason"])
            excused |= _names_a_lost_log(story, status["reason"])
            excused |= bool(story.cap) and any(text in status["reason"] for text in _CAP_UNMET)
            if status["outcome"] == "failed" and not excused:
                yield f"the {side} failed where it should have recovered: {status['reason']}"
            cancels = [call.get("error") for call in story.calls("cancel")]
            cancels += [None] * (len(story.ordered("want_vm")) + bool(story.power_off))
            if status["outcome"] == "cancelled" and not {None, *_UNANSWERED} & {*cancels}:
                yield f"the {side} says cancelled, but no cancel was accepted"


def accepted_cancel_keeps_the_vm(story):
    if any("reply" in call for call in story.calls("cancel")):
        if story.keepers != ["source"] or story.events("destination", "resumed"):
            yield f"a cancel was accepted, but the VM is at {story.keepers}"


def cancel_is_refused_only_when_late(story):
    too_early = min(story.first("source", "paused"), story.first("source", "ended"))
    for side in SIDES:
        for call in story.calls("cancel", side):
            if call.get("error") != "FAILED_PRECONDITION" or call["at_ns"] >= too_early:
                continue
            # Without the ledger, an agent cannot tell how late it is.
            if "attach again" in call["message"] and story.met("stall_vmm"):
                continue
            if "already failed" not in call["message"] or story.outcomes(side) != {"failed"}:
                yield f"a cancel was refused before the pause: {call['message']}"


def leaves_nothing_behind(story):
    for side in SIDES:
        remains = story.remains(side)
        if remains and remains["running"] and remains["watched"]:
            yield f"the memory at the {side} is still trapped or tracked"
        if remains and not remains["running"] and remains["bytes"]:
            yield f"the {side} still holds {remains['bytes']} bytes of a VM that it does not run"


def slows_a_guest_only_for_a_cap(story):
    if story.throttles() and not story.may_throttle:
        yield "the guest was throttled, which nobody had allowed"
    if any((story.remains(side) or {}).get("throttled") for side in story.keepers):
        yield "the guest is still throttled"


def a_throttle_slows_the_guest(story):
    """These are upper bounds, which a busy machine can only help a guest to keep."""
    for limit in story.limits():
        if "cpu_percent" in limit:
            slices = limit["seconds"] * limit["cpu_percent"] / 100 / _SLICE_S + 3
            # A slice that begins within a millisecond also ends within one.
            is_kept = limit["busy_ms"] <= slices * (_SLICE_S * 1000 + 1)
        else:
            allowed = limit["dirty_bytes_per_s"] * (limit["seconds"] + _SLICE_S)
            is_kept = limit["dirtied_bytes"] <= allowed + _TOUCHES_UNDER_WAY_BYTES
        if not is_kept:
            yield f"a vCPU did more than its limit allows: {limit}"
    if any(status["throttled"] for status in story.statuses("source")) and not story.throttles():
        yield "the source says that it slowed the guest, but the VMM was given no limit"


def stays_for_a_cap_only_after_throttling(story):
    statuses = story.statuses("source")
    if not statuses or "over the cap of" not in statuses[-1]["reason"] or story.throttles():
        return
    # No throttle shortens the comparing of all memory.
    if not (story.cap and story.may_throttle) or story.way_to_throttle == "none" or story.verify:
        return
    limit_s = max(story.cap["max_postcopy_s"], story.settings["max_blackout_s"])
    chances, since_ns, passes = 0, story.last_harm_ns("source"), 0
    for status in statuses:
        if status["tracking"] == "comparing" or status["postcopy_forecast_s"] <= limit_s:
            chances = 0
        elif status["passes"] > passes and status["at_ns"] > since_ns + _CHANCE_NS:
            chances, since_ns = chances + 1, status["at_ns"]
        passes = status["passes"]
    # Writers are limited as soon as the passes that were asked for are over.
    is_prompt = story.passes is not None and story.way_to_throttle == "writers"
    if chances >= (max(story.passes, 1) + 2 if is_prompt else _CHANCES_TO_THROTTLE):
        yield f"{chances} passes in a row were over the cap, and the guest was never throttled"


def a_managed_move_ends_whatever_its_log_does(story):
    """Its manager allows ample downtime only once the log is in use, and never if it is lost."""
    last = story.statuses("source")[-1:]
    if not story.first_orders or not last or last[0]["outcome"]:
        return
    if last[0]["tracking"] == "comparing" and last[0]["phase"] == "precopy":
        how = "fail for want of a log" if story.log_never_works else "start its log again"
        yield f"it had made {last[0]['passes']} passes, and did not {how}"


def _forecast_at_pause(story):
    late = [s for s in story.statuses("source") if s["phase"] in ("handover", "postcopy", "ended")]
    return max((status["postcopy_forecast_s"] for status in late), default=0)


def pauses_only_when_the_forecast_fits(story):
    if not story.cap or not story.events("source", "paused") or story.calls("switch_over"):
        return
    forecast = _forecast_at_pause(story)
    # What fits into the pause meets any cap.
    if forecast > max(story.cap["max_postcopy_s"], story.settings["max_blackout_s"]):
        yield f"it was paused with a forecast of {forecast} s, and a cap of {story.cap}"


def pauses_only_when_the_manager_allows(story):
    paused_ns = story.first("source", "paused")
    if not story.first_orders or paused_ns == math.inf:
        return
    if story.ordered("start_postcopy", paused_ns):
        return
    allowed_s = max(story.ordered("max_downtime_ms", paused_ns)) / 1000
    if (forecast := _forecast_at_pause(story)) > allowed_s:
        yield f"it was paused with a forecast of {forecast} s, where {allowed_s} s were allowed"


def source_lets_go_last(story):
    if "moved" in story.endings("source"):
        if story.first("source", "ended") < story.first("destination", "resumed"):
            yield "the source let go before the destination ran the VM"


def callbacks_come_in_order(story):
    allowed = {
        "source": ("paused saved moved", "paused saved discarded", "stayed")
        + ("paused saved resumed stayed", "paused resumed stayed"),
        "destination": ("loaded resumed arrived", "loaded resumed discarded", "loaded discarded")
        # pageferry.h lets a discard overlap a load, which may then end before the VMM has exited.
        + ("discarded", "discarded loaded", ""),
    }
    for side in SIDES:
        steps = " ".join(event.get("ending", event["event"]) for event in story.events(side))
        was_killed = story.vmm_killed_ns(side) < math.inf
        was_killed |= bool(story.power_off) and story.power_off["side"] == side
        ran_short = any(names_a_shortage(status["reason"]) for status in story.statuses(side))
        if not steps and ran_short and story.met("short", "short_vmm"):
            continue  # Its ledger never reached the VMM.
        if not any(s == steps or (was_killed and s.startswith(steps)) for s in allowed[side]):
            yield f"the {side}'s VMM went through: {steps}"


def hosts_tell_the_truth(story):
    """Whatever outcome either host ever gives is where the VM really is, and both give one."""
    truth = {"source": {"cancelled", "failed"}, "destination": {"completed"}}
    allowed = truth[story.keepers[0]] if story.keepers else {"lost"}
    if "arrived" in story.endings("destination") or "moved" in story.endings("source"):
        allowed = {"completed"}
    for side in SIDES:
        outcomes = story.outcomes(side)
        # A source that never heard of the end is abandoned once the destination has been destroyed.
        abandoned = any("reply" in call for call in story.calls("abandon", side))
        unaware = side == "source" and "moved" not in story.endings(side)
        expected = {"lost", "unknown"} if abandoned and unaware and not story.keepers else allowed
        # Or it repeats the word of a destination that was abandoned first, which is judged in turn.
        was_told = story.calls("abandon", "destination") and story.outcomes("destination")
        if unaware and not story.keepers and was_told == {"unknown"}:
            expected = expected | {"unknown"}
        # A host that was left with only its disk cannot know, and may claim nothing.
        open_ended = [status for status in story.statuses(side) if not status["outcome"]]
        had_only_disk = any("attach again" in status["waiting_for"] for status in open_ended[-1:])
        had_only_disk &= bool(story.agent_kills(side))
        if abandoned and had_only_disk and story.vmm_gone_ns(side) < math.inf:
            expected = {"unknown"}
        bad_disk = any(kill["disk"] != "intact" for kill in story.agent_kills(side))
        bad_disk |= bool(story.agent_kills(side)) and story.could_not_write(side)
        has_no_witness = story.vmm_gone_ns(side) < math.inf and bad_disk
        # A managed move is not waited for: the host says at once that it cannot know.
        if story.first_orders and has_no_witness:
            outcomes -= {"unknown"}
        if len(outcomes) > 1 or outcomes - expected:
            yield f"the {side} said {sorted(outcomes)}, but the VM is at {story.keepers}"
        killed_unseen = story.vmm_killed_ns(side) < math.inf and story.agent_kills(side)
        took_part = side == "source" or story.events(side)
        last = story.calls("status", side)[-1:]
        knows = last and last[0].get("reply", {}).get("outcome")
        if took_part and not (knows or has_no_witness or killed_unseen):
            yield f"the {side} does not know how it ended"


def status_never_runs_backwards(story):
    """It holds for as long as the host has its VMM, or the agent that outlived it."""
    for side in SIDES:
        gone_ns = story.vmm_gone_ns(side)
        # A host that waits for its VMM says so, and claims no phase.
        statuses = [
            s for s in story.statuses(side) if "attach again" not in s["waiting_for"] or s["phase"]
        ]
        for before, after in zip(statuses, statuses[1:]):
            if after["at_ns"] > gone_ns and story.agent_kills(side):
                break
            if _PHASES.index(after["phase"]) < _PHASES.index(before["phase"]):
                yield f"the {side} went from {before['phase']} back to {after['phase']}"
            elif after["progress"] < before["progress"]:
                yield f"the {side}'s progress fell from {before['progress']} to {after['progress']}"


_OF_EPISODES = (
    nothing_hangs,
    nothing_crashes,
    agents_hold_only_running_vms,
    scrapes_are_answered_and_counters_never_fall,
    good_certificates_are_taken,
    dry_runs_and_reports_make_sense,
)
_OF_MIGRATIONS = (
    no_wrong_read,
    memory_is_identical,
    pages_are_placed_once,
    tracking_misses_no_write,
    never_runs_twice,
    no_boot_beside_the_vm,
    a_power_off_is_no_loss,
    never_lost,
    only_an_operator_gives_up,
    fails_only_for_a_reason,
    accepted_cancel_keeps_the_vm,
    cancel_is_refused_only_when_late,
    leaves_nothing_behind,
    slows_a_guest_only_for_a_cap,
    a_throttle_slows_the_guest,
    stays_for_a_cap_only_after_throttling,
    a_managed_move_ends_whatever_its_log_does,
    pauses_only_when_the_forecast_fits,
    pauses_only_when_the_manager_allows,
    source_lets_go_last,
    callbacks_come_in_order,
    hosts_tell_the_truth,
    status_never_runs_backwards,
)
# After a power-off, a_power_off_is_no_loss() stands in for these.
_OF_A_VM_THAT_LIVES_ON = (never_lost, hosts_tell_the_truth)
PROMISES = [promise.__name__ for promise in _OF_EPISODES + _OF_MIGRATIONS]
