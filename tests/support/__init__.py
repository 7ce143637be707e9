"""VMs and checks that many tests share."""

import json
import signal
from pathlib import Path

import pytest
from rig import procfs, wait_until
from rig.process import Process

ROOT = Path(__file__).parents[2]

# So many passes that precopy lasts until the test ends it.
ENDLESS = 1_000_000

QUERIES = dict(vcpus=4, record="4KiB", write_fraction=0.5, ops_per_s=500)
REWRITER = dict(vcpus=1, pattern="sequential", record="64KiB", write_fraction=1)

# For a test that keeps a VMM from a restarted agent, and cannot say for how long.
AWAITS_VMMS = {"local.reattach_time": "10min"}

# What a daemon's log says after reload().
TAKEN, REFUSED = "certificates replaced", "keeping the old certificates"


def spec(memory="64MiB", page_size="2MiB", groups=(QUERIES,), **more):
    """A VM's object of a scenario file; by default a small VM that reads and writes all over."""
    return dict(memory=memory, page_size=page_size, groups=list(groups), **more)


def slow_link(rig, source, to, gbit):
    """A link whose rate the source knows. It restarts that agent, so make it before the guests."""
    source.stop()
    source.config["link.rate"] = f"{gbit}Gbit"
    source.start()
    return rig.link(to, gbit=gbit)


def host_for_ballast(rig, name, config=None):
    host = rig.host(name, config, start=False)
    host.agent = rig.ballast_programs / "pageferry-agent"
    host.start()
    return host


def need_hugetlb(vm):
    if vm.backing != "hugetlb":
        pytest.skip(f"this machine cannot give pages of {vm.spec['page_size']}")


def assert_healthy(guest):
    """The guest runs the VM, has never read a wrong byte, and holds none. Returns its report."""
    report = guest.verify(resume=True)
    assert report["identical"]
    assert (report["bad_reads"], report["double_runs"]) == (0, 0)
    return report


def assert_moved(vm, source, destination, leaving, arriving):
    """All four parties agree that the VM has moved. Returns the guest's report."""
    sent = source.wait(vm.name)
    assert (sent.outcome, sent.reason) == ("completed", "")
    received = destination.wait(sent.id)
    assert (received.outcome, received.placed_twice) == ("completed", 0)
    assert arriving.ending() == "arrived"
    assert leaving.process.wait() == 0
    assert leaving.events("ended")[-1]["ending"] == "moved"
    return assert_healthy(arriving)


def wait_until_vcpus_run(guest, operations=200):
    enough = guest.report()["ops_done"] + operations
    wait_until(lambda: guest.report()["ops_done"] >= enough, "the vCPUs to get their pages")


def assert_runs_on(guest):
    """The guest's vCPUs are making progress, and its memory is right."""
    before = guest.report()["ops_done"]
    wait_until(lambda: guest.report()["ops_done"] > before, "the vCPUs to run")
    assert_healthy(guest)


def move(vm, source, destination, over=None, **options):
    """Boots a VM, moves it and checks it. Returns the report of the guest that has it now."""
    leaving, arriving = vm.boot(source), vm.expect(destination)
    leaving.ask("start")
    source.migrate(vm.name, over or destination, **options)
    return assert_moved(vm, source, destination, leaving, arriving)


def reload(daemon):
    """Has it read its certificates anew, and returns the log's entry on how that went."""

    def verdicts():
        lines = daemon.log.read_text().split("\n")[:-1]
        entries = (json.loads(line) for line in lines if line.startswith("{"))
        return [entry for entry in entries if entry["event"] in (TAKEN, REFUSED)]

    before = len(verdicts())
    daemon.process.signal(signal.SIGHUP)
    return wait_until(lambda: verdicts()[before:], "the certificates to be read")[0]


def is_stopped(process):
    return all(") T " in stat for stat in procfs.threads(process.pid, "stat").values())


def own_tmpfs(rig, size, kind="tmpfs"):
    (folder := rig.directory / "tmpfs").mkdir()
    script = f'mount -t {kind} -o size={size} {kind} "$0" && touch "$0/up" && exec sleep inf'
    holder = rig.adopt(
        Process(["unshare", "--mount", "sh", "-c", script, folder], rig.directory / "tmpfs.log")
    )
    folder = Path(f"/proc/{holder.pid}/root{folder}")
    wait_until((folder / "up").exists, "the tmpfs")
    return folder


def file_on_a_full_tmpfs(rig, content):
    """Returns the file, and a function that takes whatever room the tmpfs has got back."""
    folder = own_tmpfs(rig, len(content))
    file = open(folder / "memory", "w+b", buffering=0)
    file.write(content)
    return file, lambda size: (folder / "filler").write_bytes(bytes(size))
