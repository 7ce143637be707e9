"""The series behind the alerts for a VM that its move has left stopped, or running twice."""

import os
import re
import signal

import pytest
import support.libvirt.basics
from qemu.versions import QEMU
from rig import wait_until
from support.counting import Counting
from support.handover.take_over import assert_taken_over, reach_with_all_memory
from support.images import drive, image
from support.libvirt.attempts import scrape as scrape_libvirts_host
from support.libvirt.basics import booted, held_at_the_offer
from support.libvirt.handover import until_told
from support.libvirt.last_steps import LAST, await_virsh
from support.libvirt.second_attempt import kill
from support.qemu.settings import held_before_the_handover
from support.reporting.metrics import scrape, scraped_host
from support.reporting.stopped_vms import lock
from support.staging import Staged

cloud = support.libvirt.basics.cloud
pytestmark = pytest.mark.heavy


def values(host, name):
    series = scrape(host.endpoint.address)
    return [value for key, value in series.items() if key.startswith(name + "{")]


def restart(host):
    host.kill()
    host.start()
    wait_until(lambda: host.vms() and host.log.read_text().count('"ready"') > 1, "the VMM")


def test_a_domain_that_libvirt_has_left_paused_is_stuck_until_it_is_resumed(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config={"metrics.listen": "127.0.0.1"})

    def is_stuck():
        line = r'^pageferry_migration_waiting\{.*phase="handover".* 1$'
        return re.search(line, scrape_libvirts_host(alpha), re.M)

    move = held_at_the_offer(booted(cloud), alpha, beta)
    await_virsh(beta)
    with until_told(alpha, LAST):
        move.process.kill()
    kill(beta)
    beta.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: not alpha.job("db1")["Job type"], "libvirt to end its job", every=0.1)
    assert alpha.agent.cli("status", "--watch", "db1").returncode == 17
    assert is_stuck()
    alpha.virsh("resume", "db1")
    wait_until(lambda: not is_stuck(), "the alert to end", every=0.1)


def test_a_vm_that_has_arrived_stopped_is_stuck_until_it_has_run(rig, a):
    b, file, waiting = scraped_host(rig, "b"), image(rig), "pageferry_migration_waiting"
    Counting(rig, a, QEMU, *drive(file)).await_counting()
    arriving = Counting(rig, b, QEMU, *drive(file), incoming=True)
    with held_before_the_handover(a, b):
        holder = lock(rig, file)
    assert b.wait("db1").arrived_stopped
    assert values(b, waiting) == [1]
    restart(b)
    wait_until(lambda: values(b, waiting) == [1], "the QEMU to tell the next agent", every=0.1)

    holder.kill()
    arriving.monitor.execute("cont")
    arriving.await_counting()
    wait_until(lambda: not values(b, waiting), "the alert to end", every=0.1)
    arriving.monitor.execute("stop")
    wait_until(lambda: b.vms()["db1"].paused, "the agent to hear of it")
    assert not values(b, waiting)


def test_so_is_one_whose_vmm_does_not_tell_whether_it_runs_until_that_has_gone(rig, a):
    b, file, waiting = scraped_host(rig, "b"), image(rig), "pageferry_migration_waiting"
    os.unlink(f"{b.vmm_socket}.facts")  # Only QEMU calls that.
    Counting(rig, a, QEMU, *drive(file)).await_counting()
    arriving = Counting(rig, b, QEMU, *drive(file), incoming=True)
    with held_before_the_handover(a, b):
        lock(rig, file)
    assert b.wait("db1").arrived_stopped
    assert values(b, waiting) == [1]
    arriving.process.kill()
    wait_until(lambda: not values(b, waiting), "the alert to end", every=0.1)


def test_a_restart_of_the_agent_hides_no_vm_that_runs_twice(rig, b):
    a, twice = scraped_host(rig, "a"), "pageferry_migration_runs_twice"
    with Staged(rig, a, b) as move:
        reach_with_all_memory(move, "loaded")
        move.cut_off()
        a.cancel(move.id)
        assert move.leaving.ending() == "stayed"
        assert_taken_over(move)
        assert not values(a, twice)
        move.go_on()
        wait_until(lambda: a.status(move.id).runs_twice, "the source to find out")
        restart(a)
        assert values(a, twice) == [1]
