"""A tenant who may stand for several VMs, as with `local.vm_owners = ["web-*:1001"]`."""

import contextlib
import socket
import struct

import fake_vmm
import pytest
from fake_vmm import ATTACH, message
from rig.units import GiB
from staging import SMALL
from support import move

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


@pytest.mark.xfail(strict=True, reason="all users share one bound on what is mapped")
def test_a_tenant_with_a_few_empty_vms_keeps_no_other_from_booting(rig, a, b):
    with contextlib.ExitStack() as held:
        for number in range(4):
            held.enter_context(attach_holes(a, b"web-%02d" % number, 16 * 1024 * GiB))
        move(rig.vm(SMALL), a, b)
