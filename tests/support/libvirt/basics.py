"""What test_libvirt.py shares with other tests."""

import signal

import pytest
from libvirt import Cloud, LoadedDomain, Move
from libvirt.wiretap import Wiretap
from rig import wait_until

# In MiB a second: the guest's memory would take minutes.
CRAWL = ("--bandwidth", "1")
FLAT_OUT = 100_000
A_MINUTE_MS = 60_000


@pytest.fixture
def cloud(rig):
    return Cloud(rig)


@pytest.fixture
def hosts(cloud):
    return cloud.hosts("alpha", "beta")


@pytest.fixture
def wiretap(cloud, hosts):
    with Wiretap(cloud, hosts[0]) as tap:
        yield tap


def booted(cloud, **options):
    domain = LoadedDomain(cloud, **options)
    domain.boot(cloud.members[0])
    return domain


def moved(domain, source, destination, *flags):
    source.virsh("migrate-setmaxdowntime", domain.name, A_MINUTE_MS)
    move = Move(domain, source, destination, "--bandwidth", FLAT_OUT, *flags)
    move.succeed()
    return move


def switched_over(domain, source, destination, *flags):
    move = Move(domain, source, destination, "--postcopy", *CRAWL, *flags)
    move.await_progress()
    source.virsh("migrate-postcopy", domain.name)
    return move


def aborted(domain, source, destination):
    move = Move(domain, source, destination, *CRAWL)
    move.await_progress()
    source.virsh("domjobabort", domain.name)
    assert "canceled by client" in move.fail()
    return move


def held_at_the_offer(domain, source, destination, *flags):
    """All of the domain has arrived, and the destination's libvirtd is stopped before it knows."""
    source.virsh("migrate-setmaxdowntime", domain.name, A_MINUTE_MS)
    move = Move(domain, source, destination, *CRAWL, *flags)
    move.await_progress()
    destination.signal_libvirtd(signal.SIGSTOP)
    source.virsh("migrate-setspeed", domain.name, FLAT_OUT)
    wait_until(lambda: "manager" in source.agent.status(domain.name).waiting_for, "the offer")
    return move
