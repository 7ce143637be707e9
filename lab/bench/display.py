"""Reports as text."""

import statistics

from . import explanations, limits


_VERDICTS = {True: "met", False: "missed", None: "void"}


def _figure(value):
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, float):
        return f"{value:.3f}".rstrip("0").rstrip(".")
    return str(value)


def _faults(faults):
    times = (f"{name} {faults[name + '_ms']:.2f}" for name in ("p50", "p99", "p999", "max"))
    return f"{faults['count']}, " + " ".join(times) + " ms"


def _vm_lines(vm):
    yield (
        f"{vm['name']}: {vm['outcome']} on {vm['backing']}, "
        f"{'identical' if vm['identical'] else 'NOT IDENTICAL'}, {vm['bad_reads']} bad reads; "
        f"precopy {vm['precopy_s']:.2f} s, blackout {vm['blackout_ms']:.1f} ms, "
        f"postcopy {vm['postcopy_s']:.2f} s, total {vm['total_s']:.2f} s"
    )
    yield (
        f"  faults {_faults(vm['faults'])}; local {_faults(vm['local_faults'])}; "
        f"stall {vm['stall_s']:.2f} s, late {vm['late_s']:.3f} s"
    )
    if lending := vm.get("lending"):
        yield (
            f"  with page lending: {lending['peak_bytes'] / 2**20:.0f} MiB at most, "
            f"{lending['over_budget']} faults over budget, "
            f"{lending['take_back_stall_s']:.2f} s of the stall in taking back"
        )


def report_lines(scenario, report):
    link, agents = report["link"], report["agents"]
    gb = max(link["bytes"], 1) / 1e9
    yield f"{report['scenario']}, seed {report['seed']}, TLS {'on' if report['tls'] else 'off'}"
    for vm in report["vms"]:
        yield from _vm_lines(vm)
    yield (
        f"link: {link['postcopy_busy_share']:.1%} busy in postcopy, bulk ahead "
        f"p99 {link['bulk_ahead_p99_kib']:.0f} max {link['bulk_ahead_max_kib']:.0f} KiB, "
        f"{link['bytes']} bytes at {link['mover_gbit']:.1f} Gbit, "
        f"{link['moving_gbit']:.1f} while data moved"
    )
    if "packets" in scenario["link"] and not report.get("bare"):
        yield (
            f"  packets: {link['dropped']} dropped, {link['lost']} lost, "
            f"{link['repeated_bytes']} bytes delivered twice; tenants {link['tenant_gbit']:.1f} "
            f"Gbit; the link itself was late by p99 {link['late_p99_us']:.0f} "
            f"max {link['late_max_us']:.0f} µs"
        )
    yield (
        f"agents: {agents['source_moving_cores']:.2f} and "
        f"{agents['destination_moving_cores']:.2f} cores while data moved, "
        f"{agents['extra_memory_mib']:.0f} MiB extra; "
        f"{agents['source_cpu_s'] / gb:.3f} and {agents['destination_cpu_s'] / gb:.3f} "
        "s of CPU a GB"
    )
    for verdict in report["limits"]:
        yield (
            f"{verdict['kind']:4} {_VERDICTS[verdict['met']]:6} "
            f"{verdict['field']} = {_figure(verdict['value'])} ({verdict['limit']})"
        )
    yield from (f"why  {line}" for line in explanations.lines(report))
    for reason in report["disqualified"]:
        yield f"no limit counts as met: {reason}"
    if report["void"]:
        yield f"VOID: {report['void']}"
    for problem in report["problems"]:
        yield f"FAILED: {problem}"
    if not report["problems"]:
        yield "OK: every answer was right, and every migration ended as it should have"


def brief_lines(scenario, report):
    """The first VM's faults (p50/p99/max), the link, the agents' cores, and each `must` missed."""
    vm, link, agents = report["vms"][0], report["link"], report["agents"]
    faults = "/".join(f"{vm['faults'][name + '_ms']:.2f}" for name in ("p50", "p99", "max"))
    packets = f"gbit {link['mover_gbit']:.1f}+{link['tenant_gbit']:.1f} drop {link['dropped']}"
    yield " ".join(
        [
            f"{report['scenario']} {faults}ms of {vm['faults']['count']}",
            f"stall {vm['stall_s']:.1f}",
            f"late_s {vm['late_s']:.3f}",
            f"out {vm['blackout_ms']:.1f}ms post {vm['postcopy_s']:.2f}/{vm['total_s']:.1f}s",
            f"busy {100 * link['postcopy_busy_share']:.1f}",
            f"ahead {link['bulk_ahead_p99_kib']:.0f}/{link['bulk_ahead_max_kib']:.0f}",
            f"late {link['late_max_us'] / 1000:.1f}",
            *[packets] * ("packets" in scenario["link"]),
            f"moving {link['moving_gbit']:.1f}",
            f"cores {agents['source_moving_cores']:.1f}/{agents['destination_moving_cores']:.1f}",
            *(f"MISSED:{v['field'].rpartition('.')[2]}" for v in limits.missed_musts(report)),
            *[f"VOID: {report['void']}"] * bool(report["void"]),
            *(f"FAILED: {problem}" for problem in report["problems"]),
        ]
    )


def summary_lines(reports):
    """Each limit over all runs."""
    right = sum(not report["problems"] for report in reports)
    void = sum(bool(report["void"]) for report in reports)
    yield f"{reports[0]['scenario']}: {right} of {len(reports)} runs were right, and {void} void"
    for verdicts in zip(*(report["limits"] for report in reports)):
        first, values = verdicts[0], [verdict["value"] for verdict in verdicts]
        if isinstance(values[0], (str, bool)):
            spread = " ".join(sorted(set(map(_figure, values))))
        else:
            points = (min(values), statistics.median(values), max(values))
            spread = "min {} median {} max {}".format(*map(_figure, points))
        judged = [verdict["met"] for verdict in verdicts if verdict["met"] is not None]
        met = f"{sum(judged)}/{len(judged)}"
        yield f"{first['kind']:4} met {met} {first['field']} {first['limit']}: {spread}"
