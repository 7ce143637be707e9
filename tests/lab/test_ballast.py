"""Ballast: the lab's agent and library move it as any memory, and the shipped ones refuse it."""

import mmap
import subprocess

import pytest
from rig import PROGRAMS, procfs
from support import assert_moved, host_for_ballast, need_hugetlb, spec


@pytest.mark.parametrize(
    "options",
    [dict(precopy_passes=0), dict(precopy_passes=2), dict(precopy_passes=0, lend_pages=True)],
    ids=["postcopy", "precopy", "lending"],
)
def test_a_vm_of_the_most_regions_moves_and_its_ballast_is_checked(rig, options):
    a, b = host_for_ballast(rig, "a"), host_for_ballast(rig, "b")
    vm = rig.vm(spec(ballast="400MiB", dirty_log=True, **options))
    need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    sizes = [region.bytes for region in a.vms()[vm.name].regions]
    assert (len(sizes), sum(sizes)) == (128, 464 << 20)

    a.migrate(vm.name, b, **options)
    assert_moved(vm, a, b, leaving, arriving)

    with open(procfs.descriptors(arriving.process.pid, "guest-ballast")[0], "r+b") as file:
        with mmap.mmap(file.fileno(), 0) as ballast:
            ballast[-1] = 1
    assert not arriving.verify()["identical"]


def test_the_installed_agent_and_library_each_refuse_ballast(rig, tmp_path):
    """The packages take their programs from this same `cmake --install`."""
    install = ["cmake", "--install", PROGRAMS.parent, "--prefix", tmp_path, "--component"]
    subprocess.run([*install, "Unspecified"], check=True, stdout=subprocess.DEVNULL)
    (agent,), (library,) = tmp_path.rglob("pageferry-agent"), tmp_path.rglob("libpageferry.so.0")

    shipped = rig.host("shipped", start=False)
    shipped.agent = agent
    shipped.start()
    guests = [rig.vm(spec(ballast="8MiB")).spawn(shipped)]

    lenient = host_for_ballast(rig, "lenient")
    rig.ballast_programs = library.parent
    guests.append(rig.vm(spec(ballast="8MiB")).spawn(lenient))

    for guest in guests:
        assert guest.await_event("ready") is None and guest.process.wait() == 1
        assert "overlap, in memory or in a file" in guest.process.log.read_text()
