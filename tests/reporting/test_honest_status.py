"""One host's commands claim no more than they know."""

import pytest
from rig.host import write_toml
from rig.units import MiB
from support import ENDLESS, REWRITER, spec
from support.fleets import happens


def test_no_pace_is_shown_while_the_other_host_is_gone(rig, a, b):
    vm = rig.vm(spec("16MiB", "4KiB"))
    _, arriving = vm.boot(a), vm.expect(b)
    id = a.migrate(vm.name, b, 0, max_rate_gbit=0.002).id
    arriving.wait("resumed")
    a.wait(id, lambda now: now.rate_gbit > 0 and now.time_left_s > 0)
    b.kill()
    waiting = a.wait(id, lambda now: "out of reach" in now.waiting_for)
    assert not waiting.rate_gbit and not waiting.time_left_s


def test_a_pass_that_waits_for_the_link_has_something_left(rig, a, b):
    vm = rig.vm(spec("8MiB", groups=[REWRITER]))
    vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, ENDLESS)
    a.wait(vm.name, lambda now: now.passes > 1)
    a.set_max_rate(0.002, vm.name)
    capped = a.status(vm.name).transferred_bytes
    a.wait(vm.name, lambda now: now.transferred_bytes > capped + MiB // 4)
    assert happens(lambda: a.status(vm.name).remaining_bytes > MiB // 4, 60)


@pytest.mark.parametrize("fault", ["none", "cpus", "socket"])
def test_check_finds_what_would_keep_the_agent_from_starting(a, fault):
    bad = {"none": {}, "cpus": {"threads.cpus": "900"}, "socket": {"local.vmm_socket": a.log}}
    write_toml(file := a.directory / "next.toml", a.config | bad[fault])
    (line,) = (
        x for x in a.cli("check", "--config", file).stdout.splitlines() if "config" in x[:22]
    )
    assert line.startswith("ok" if fault == "none" else "problem")
