"""A tenant who may stand for several VMs, as with `local.vm_owners = ["web-*:1001"]`."""

import contextlib
import os
import resource
import socket
import struct

import fake_vmm
import pytest
from fake_vmm import ATTACH, message
from rig.units import GiB, MiB
from support import move
from support.staging import SMALL
from support.tenant import Tenant

pytestmark = pytest.mark.heavy


def attach_holes(host, name, size):
    """Offers a VM whose file is all holes, and returns the connection once it has an answer."""
    with contextlib.ExitStack() as stack:
        files = [fake_vmm.memfd(b""), fake_vmm.userfaultfd(), open("/proc/self/pagemap", "rb")]
        for file in files:
            stack.enter_context(file)
        files[0].truncate(size)
        body = struct.pack("=H6sBQQQ16x6BHQ", 6, name, 1, 0, size, 0, 0, 0, 1, 0, 0, 0, 0, 0)
        connection = fake_vmm.connect(host)
        socket.send_fds(connection, [message(ATTACH, body)], [file.fileno() for file in files])
    connection.recv(1000)
    return connection


def test_a_tenant_with_a_few_empty_vms_keeps_no_other_from_booting(rig, a, b):
    with contextlib.ExitStack() as held:
        for number in range(4):
            held.enter_context(attach_holes(a, b"web-%02d" % number, 16 * 1024 * GiB))
        move(rig.vm(SMALL), a, b)


@pytest.mark.parametrize("size", [16 * 1024 * GiB, MiB], ids=["addresses", "places"])
def test_an_owner_who_takes_all_that_it_can_keeps_no_other_from_attaching(rig, size):
    other = 1002
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    owners = [f"web*:{os.geteuid()}", f"db:{other}"]
    a = rig.host("a", {"local.vm_owners": owners, "local.vmm_users": [other]})
    with contextlib.ExitStack() as held:
        admitted = 0
        while size >= MiB:
            held.enter_context(attach_holes(a, b"web%03d" % admitted, size))
            if len(a.vms()) > admitted:
                admitted += 1
            else:
                size //= 2
        assert admitted >= 2
        assert Tenant(rig, other, 16 * MiB, name="db").start().attach(a)


@pytest.mark.parametrize("names", ["ABc", "cAB"])
def test_vms_that_fit_do_so_in_whichever_order_they_attach(a, names):
    with contextlib.ExitStack() as held:
        for name in names:
            size = 16 * 1024 * GiB if name.isupper() else MiB
            held.enter_context(attach_holes(a, b"web-0" + name.encode(), size))
        assert len(a.vms()) == 3
