"""A real Linux guest under QEMU. Each test boots one guest, and puts it through all that it can."""

import os
import subprocess
import sys

import pytest
from qemu import FAULTS, Client, Shuttle, Site
from qemu.monitor import Monitor, monitor_options
from qemu.versions import QEMU_7_2
from rig import procfs, wait_until
from support.qemu.basics import SMALL, define

pytestmark = [pytest.mark.heavy, pytest.mark.timeout(900)]
SHARED_RAM = "-object memory-backend-memfd,id=ram,size=64M,share=on -machine memory-backend=ram"
PMEM = (
    "-m slots=1,maxmem=1G -object memory-backend-memfd,id=more,size=4M,share=on "
    "-device virtio-pmem-pci,memdev=more"
)


@pytest.fixture
def site(rig, qemu):
    return Site(rig, qemu=qemu)


def test_the_demo_loses_no_write_and_keeps_its_connection():
    command = [sys.executable, "-m", "qemu", "demo", "--small"]
    variables = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    demo = subprocess.run(command, stdout=subprocess.PIPE, text=True, env=variables)
    assert demo.returncode == 0 and "OK: the VM runs on beta" in demo.stdout, demo.stdout


def test_a_guest_that_reads_its_disk_directly_survives_cancels_cuts_and_killed_agents(site):
    guest = define(site, SMALL, disk_mib=32)
    shuttle = Shuttle(site, guest, gbit=2)
    guest.boot(shuttle.source)
    troubles = [
        ("cancel", "precopy"),
        ("kill the source's agent", "precopy"),
        ("cut both channels", "postcopy"),
        ("kill both agents", "postcopy"),
    ]
    with Client(site) as client:
        for fault, phase in troubles:
            before = guest.audit()
            # The link is too slow for the phase to end before its fault.
            shuttle.link.fault("throttle", gbit=0.05, for_ms=600_000)
            shuttle.begin(passes=1 if phase == "precopy" else 0)
            assert shuttle.await_phase(phase) == phase
            outcome = FAULTS[fault](shuttle) or "completed"
            shuttle.link.fault("throttle", gbit=2, for_ms=1)
            assert shuttle.finish(outcome).outcome == (
                "cancelled" if fault == "cancel" else "completed"
            )
            client.await_writes(10)
            assert guest.audit()["disk_reads"] > before["disk_reads"]


def test_a_guest_stays_when_it_cannot_move_and_moves_once_it_can(site):
    guest = define(site, SMALL, disk_mib=4)
    shuttle = Shuttle(site, guest, gbit=2)
    path = site.rig.directory / "qmp"
    guest.boot(shuttle.source, *monitor_options(path))
    monitor = Monitor(path)

    def move(outcome):
        shuttle.begin(passes=0)
        shuttle.finish(outcome)
        return guest.log.read_text()

    with Client(site) as client:
        guest.install([word for word in guest.command if word not in guest.disk_options])
        assert "load of migration failed" in move("failed")
        client.await_writes(10)
        guest.install()

        monitor.execute("object-add", {"qom-type": "memory-backend-ram", "id": "x", "size": 4096})
        assert "the memory backend x is private" in move("failed")
        monitor.execute("object-del", {"id": "x"})

        hold = {"capability": "pause-before-switchover", "state": True}
        monitor.execute("migrate-set-capabilities", {"capabilities": [hold]})
        guest.install([word.replace("share=on", "share=on,prealloc=on") for word in guest.command])
        move("completed")
        client.await_writes(10)
    guest.audit()


def test_a_guest_above_4_gib_moves_on_three_kinds_of_backend(site):
    guest = define(site, [("3GiB", "4KiB"), ("128MiB", "2MiB"), ("1GiB", "1GiB")], disk_mib=4)
    shuttle = Shuttle(site, guest, gbit=10)
    guest.boot(shuttle.source)
    with Client(site) as client:
        shuttle.begin(passes=1)
        shuttle.finish()
        client.await_writes(10)
    guest.audit()
    pages = [region.page_bytes for region in shuttle.source.vms()[guest.name].regions]
    assert pages == [1 << 12, 1 << 21, 1 << 30]


def test_a_write_that_tracking_misses_arrives(site):
    """A disk must be very slow for its read to land after the page was copied. A write through the
    file does the same for certain. The guest is only firmware, on QEMU's default devices."""
    guest = define(site, SMALL)
    guest.install(
        [site.qemu, *"-M q35 -m 64M -display none -nic none".split(), *SHARED_RAM.split()]
    )
    shuttle = Shuttle(site, guest, gbit=2)
    guest.start(shuttle.source)

    def memory():
        pid = wait_until(shuttle.source.vms, "QEMU to attach")[guest.name].pid
        return open(procfs.descriptors(pid, "memory-backend")[0], "r+b", 0)

    with memory() as file:
        shuttle.begin(passes=1_000_000_000)
        shuttle.source.wait(guest.name, lambda migration: migration.passes >= 2)
        os.pwrite(file.fileno(), b"unseen", 32 << 20)
    shuttle.source.switch_over(guest.name)
    shuttle.finish()
    with memory() as file:
        assert os.pread(file.fileno(), 6, 32 << 20) == b"unseen"


def test_a_cont_given_while_it_waits_does_not_run_the_vm_as_it_loads(site):
    guest = define(site, SMALL)
    guest.install([site.qemu, *"-m 64M -nodefaults -display none".split(), *SHARED_RAM.split()])
    shuttle = Shuttle(site, guest, gbit=2)
    path = site.rig.directory / "qmp"
    guest.start(shuttle.source)
    guest.start(shuttle.destination, *monitor_options(path), incoming=True)
    wait_until(lambda: shuttle.source.vms() and shuttle.destination.vms(), "both QEMUs to attach")
    monitor = Monitor(path)
    monitor.execute("cont")
    shuttle.begin()
    shuttle.finish()
    # A QEMU that starts the VM by itself does so before it says that the load is over.
    assert monitor.time_of("RESUME") > monitor.time_of("MIGRATION", {"status": "completed"})


def test_a_destination_may_not_empty_the_file_of_a_running_vm(site):
    guest = define(site, SMALL)
    ram = SHARED_RAM.replace("memfd", f"file,mem-path={site.memory_folder(4096)}/ram")
    guest.install([site.qemu, *"-m 64M -nodefaults -display none".split(), *ram.split()])
    shuttle = Shuttle(site, guest, gbit=2)
    guest.start(shuttle.source)
    wait_until(shuttle.source.vms, "QEMU to attach")
    shuttle.begin()
    shuttle.finish("failed")
    assert "in use by another VM" in guest.log.read_text()


@pytest.mark.parametrize(
    "options, reason",
    [
        ("", "pc.ram is private"),
        (SHARED_RAM.replace("share=on", "share=off"), "ram is private"),
        (SHARED_RAM.replace("memfd", "ram"), "has no file"),
        (SHARED_RAM.replace("memfd", "file,mem-path=/dev/shm,discard-data=on"), "discard-data"),
        (f"{SHARED_RAM} -object memory-backend-memfd,id=spare,size=4M", "spare is not part"),
        (f"{SHARED_RAM} -device virtio-balloon", "a balloon punches holes"),
        (f"{SHARED_RAM} -readconfig balloon.cfg", "a balloon punches holes"),
        (f"{SHARED_RAM} -netdev vhost-user,id=n,chardev=c", "another process maps"),
        (f"{SHARED_RAM} -device vfio-pci,host=01:00.0", "passthrough"),
        (f"{SHARED_RAM} -device hv-balloon", "punches holes"),
        (f"{SHARED_RAM} -blockdev nvme,node-name=d,device=0000:01:00.0", "block driver nvme"),
        (f"{SHARED_RAM} -drive file=disk,format=raw,snapshot=on", "overlay would stay behind"),
        (f"{SHARED_RAM} -drive file=disk,format=raw,cache=unsafe", "has cache=unsafe"),
        (f"{SHARED_RAM} -blockdev file,node-name=d,filename=disk,cache.no-flush=on", "no-flush"),
        (f"{SHARED_RAM} {PMEM}", "nor logs the writes"),
    ],
)
def test_an_unsafe_qemu_is_refused_with_the_reason(rig, a, qemu, options, reason):
    if reason == "has no file" and qemu != QEMU_7_2:
        pytest.skip("QEMU 10 gives shared anonymous memory a memfd, so it can be moved")
    (rig.directory / "balloon.cfg").write_text('[device]\ndriver = "virtio-balloon-pci"\n')
    (rig.directory / "disk").write_bytes(bytes(1 << 20))
    command = [qemu, "-m", "64M", "-nodefaults", "-display", "none", *options.split()]
    refusal = subprocess.run(
        a.cli_command("run", "--name", "db1", "--", *command),
        cwd=rig.directory,
        env={**os.environ, "PAGEFERRY_VMM_SOCKET": a.vmm_socket},
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert refusal.returncode == 5 and reason in refusal.stderr, refusal.stderr
    assert not a.vms()
