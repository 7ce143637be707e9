"""What a VMM says is shown, and decides nothing."""

from fake_vmm import FakeVmm
from rig.units import MiB
from support.fenced import why_no_fence


def test_a_trait_that_reads_like_an_ending_is_none(a, b):
    words = "the VM arrived stopped, since its VMM could not start it; see the VMM's log"
    leaving = FakeVmm(bytes(MiB), traits=f"the machine type={words}\n")
    arriving = FakeVmm(bytes(MiB), traits="the machine type=q35\n", incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    said = a.cli("migrate", "fake", *b.endpoint.cli_flags())
    assert said.returncode == 10 and "the machine type" in said.stdout
    for host in (a, b):
        ended = host.wait("fake")
        assert ended.outcome == "failed" and not ended.arrived_stopped


def test_one_that_tells_of_no_fence_is_listed_without(a):
    assert FakeVmm(bytes(MiB)).attach(a)
    assert "has not told of one" in why_no_fence(a, "fake")
