"""Moves a busy VM between two hosts on this machine, and checks it."""

import os
import secrets
import subprocess
import time

from rig import Rig, hugepages, run_tool
from rig.units import GiB


def _plan():
    """Returns a VM and a link rate in Gbit that suit this machine."""
    cores = len(os.sched_getaffinity(0))
    gib = max(1, min(8, cores, hugepages.available_memory() // (4 * GiB)))
    queries = dict(name="queries", vcpus=2 * min(cores, 32), pattern="zipf", ops_per_s=20)
    # It rewrites its half of memory faster than the link can follow, so precopy cannot finish.
    rewriter = dict(name="rewriter", vcpus=max(1, min(4, cores // 4)), pattern="sequential")
    groups = [
        dict(queries, record="4KiB", theta=0.8, write_fraction=0.3),
        dict(rewriter, record="64KiB", range=[0.5, 1], write_fraction=1, phase="before_switchover"),
    ]
    return dict(memory=f"{gib}GiB", page_size="2MiB", groups=groups), min(25, 1.5 * cores)


def _say(text=""):
    print(text, flush=True)


def _show(report):
    faults = report["faults"]
    _say("As the guest saw it:")
    _say(f"  memory    {'identical' if report['identical'] else 'DIFFERENT'}, byte for byte")
    _say(f"  reads     {report['bad_reads']} wrong, in {report['ops_done']:,} operations")
    _say(f"  blackout  {report['blackout_ms']:.1f} ms")
    _say(
        f"  faults    {faults['count']} over the network: p50 {faults['p50_ms']:.2f} ms, "
        f"p99 {faults['p99_ms']:.2f} ms, slowest {faults['max_ms']:.2f} ms"
    )


def _demonstrate(rig):
    spec, gbit = _plan()
    rig.config["link.rate"] = f"{gbit}Gbit"
    vcpus = sum(group["vcpus"] for group in spec["groups"])
    _say(f"Setting memory aside for a VM of {spec['memory']} with {vcpus} vCPUs.")
    vm = rig.vm(spec, name="database", seed=secrets.randbits(32))
    if vm.backing != "hugetlb":
        _say("Huge pages cannot be had here, so it uses ordinary memory.")
    rig.warm()

    _say(f"Starting two hosts with mutual TLS, joined by {gbit:g} Gbit with 200 us each way.")
    alpha, beta = rig.host("alpha"), rig.host("beta")
    link = rig.link(beta, gbit=gbit)
    leaving, arriving = vm.boot(alpha), vm.expect(beta)
    time.sleep(1)

    arguments = ["migrate", vm.name, *link.endpoint.cli_flags()]
    _say(f"\nalpha$ pageferry {' '.join(arguments)}")
    leaving.ask("start")
    if subprocess.run(alpha.cli_command(*arguments)).returncode != 0:
        raise alpha.process.failure("did not move the VM")
    arriving.ending()
    time.sleep(1)

    report = arriving.verify()
    _say()
    _show(report)
    is_right = report["identical"] and not report["bad_reads"]
    _say("\nOK: the VM runs on beta." if is_right else "\nFAILED: the VM's memory is wrong.")
    return 0 if is_right else 1


def main():
    with Rig() as rig:
        return _demonstrate(rig)


if __name__ == "__main__":
    run_tool(main)
