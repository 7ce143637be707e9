"""A dry run does not promise a move that the waiting VMM refuses at once."""

import pytest
from support.staging import SMALL

pytestmark = pytest.mark.heavy
WOULD_NOT_MOVE = 16


def dry_run_of_a_failure(a, b, vm, reason, *flags):
    order = "migrate", vm.name, *b.endpoint.cli_flags(), *flags
    dry_run = a.cli(*order, "--dry-run")
    a.cli(*order)
    ended = a.wait(vm.name)
    assert ended.outcome == "failed" and reason in ended.reason
    return dry_run


def test_it_sees_that_the_waiting_vmms_tmpfs_is_too_small(rig, a, b):
    (small := rig.directory / "tmpfs").mkdir()
    mount = 'mount -t tmpfs -o size=8m tmpfs "$0" && exec "$@"'
    b.wrapper = ["unshare", "--mount", "sh", "-c", mount, small]
    vm = rig.vm(SMALL)
    vm.boot(a), vm.expect(b, "--memory-dir", small)
    said = dry_run_of_a_failure(a, b, vm, "tmpfs")
    assert said.returncode == WOULD_NOT_MOVE, said.stdout


@pytest.mark.parametrize("cpuinfo", ["readable", "hidden"])
def test_it_sees_that_the_waiting_vmm_allows_no_lending(rig, b, cpuinfo):
    """A source that knows no flags of its CPU has nothing to tell of this VM's machine."""
    a = rig.host("a", start=False)
    if cpuinfo == "hidden":
        hide = 'mount --bind /dev/null /proc/cpuinfo && exec "$@"'
        a.agent_wrapper = ["unshare", "--mount", "sh", "-c", hide, "-"]
    a.start()
    vm = rig.vm(SMALL)
    vm.boot(a), vm.expect(b, "--untracked-writes")
    said = dry_run_of_a_failure(a, b, vm, "lend", "--lend-pages")
    assert said.returncode == WOULD_NOT_MOVE, said.stdout
