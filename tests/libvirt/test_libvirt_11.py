"""What libvirt 11 does otherwise than 9: it has a paused domain's QEMU take the disks."""

import signal
import time

import pytest
import support.libvirt.libvirt_11
from rig import wait_until
from support.libvirt.basics import booted, held_at_the_offer
from support.libvirt.handover import (
    agents_cut_off,
    both_copies_paused,
    told,
    until_told,
    with_a_disk_without_locks,
    write_to_it,
)

cloud = support.libvirt.libvirt_11.cloud

pytestmark = pytest.mark.heavy


def test_a_late_destination_of_a_paused_domain_writes_nothing_to_its_disk(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain, image, xml = with_a_disk_without_locks(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend", "--xml", xml)
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to hear of it")
    time.sleep(1)
    with agents_cut_off(alpha):
        with until_told(alpha, "migrate-set-capabilities"):
            move.process.kill()
        alpha.virsh("resume", "db1")
        write_to_it(alpha)
        before = image.read_bytes()
        beta.signal_libvirtd(signal.SIGCONT)
        time.sleep(4)
        is_untouched = image.read_bytes() == before
    assert is_untouched


@pytest.mark.parametrize("chosen", ["source", "destination"])
def test_either_of_two_paused_copies_can_have_the_disks(cloud, chosen):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = booted(cloud)
    both_copies_paused(domain, alpha, beta)
    assert told(beta, "blockdev-set-active")
    if chosen == "source":
        with agents_cut_off(alpha):
            alpha.virsh("resume", "db1")
    else:
        beta.virsh("resume", "db1")
    domain.audit()
