"""The fence's usual directory is a fence only while something is mounted there."""

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support.counting import Counting
from support.fenced import refusal_of_a_boot, why_no_fence

pytestmark = pytest.mark.heavy
USUAL = "/var/lib/pageferry-fence"


@pytest.fixture
def shared(rig, monkeypatch):
    monkeypatch.delenv("PAGEFERRY_FENCE", raising=False)
    (folder := rig.directory / "shared").mkdir()
    return folder


def after(script, host):
    """The host's VMMs get a /var/lib of their own, and run that script first."""
    script = f'mount -t tmpfs none /var/lib && {script} && exec "$@"'
    host.wrapper = ["unshare", "--mount", "sh", "-c", script, "-"]
    return host


def mount(shared):
    return f"mkdir {USUAL} && mount --bind {shared} {USUAL}"


def test_a_boot_is_refused_until_the_directory_is_mounted(rig, a, b, shared):
    Counting(rig, after(mount(shared), a), QEMU).await_counting()
    assert not why_no_fence(a, "db1")
    assert "nothing is mounted at" in refusal_of_a_boot(rig, after(f"mkdir {USUAL}", b), QEMU)
    assert "another VMM has locked" in refusal_of_a_boot(rig, after(mount(shared), b), QEMU)


def test_a_vm_arrives_without_the_mount_and_is_listed_as_unfenced(rig, a, b, shared):
    Counting(rig, after(mount(shared), a), QEMU).await_counting()
    arriving = Counting(rig, after(f"mkdir {USUAL}", b), QEMU, incoming=True)
    assert a.wait(a.migrate("db1", b).id).outcome == "completed"
    arriving.await_counting()
    wait_until(lambda: "nothing is mounted at" in why_no_fence(b, "db1"), "the listing")


def test_a_link_into_another_mount_is_a_fence(rig, a, shared):
    script = f"mount -t tmpfs none {shared} && mkdir {shared}/sub && ln -s {shared}/sub {USUAL}"
    Counting(rig, after(script, a), QEMU).await_counting()
    assert not why_no_fence(a, "db1")
