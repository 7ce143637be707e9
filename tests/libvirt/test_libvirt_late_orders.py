"""An order of postcopy that outlasts its move."""

import os
import signal
import subprocess

import pytest
import support.libvirt.basics
from libvirt import Move
from support.known import known_issue, the_known_issue
from support.libvirt.basics import CRAWL, booted
from support.libvirt.postcopy_orders import ORDER, was_ordered

cloud = support.libvirt.basics.cloud
pytestmark = pytest.mark.heavy


@known_issue("libvirt's order names no job")
def test_an_order_that_is_frozen_with_its_watcher_does_not_reach_the_next_move(cloud):
    virsh, hold = cloud.storage / "virsh", '[ "$1" != migrate-postcopy ] || kill -STOP 0'
    virsh.write_text(f'#!/bin/sh\n{hold}\nexec /usr/bin/virsh "$@"\n')
    virsh.chmod(0o755)
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.postcopy_command": ["true"]})
    domain = booted(cloud, memory="small", vcpus=1)
    path = f"PATH={cloud.storage}:/usr/bin:/bin:/run/build/bin"
    command = [*alpha.wrapper, "env", path, *ORDER, alpha.virsh("domuuid", "db1")]
    (move := Move(domain, alpha, beta, "--postcopy", *CRAWL)).await_progress()
    alpha.agent.cli("postcopy", "db1").check_returncode()
    order = subprocess.Popen(command, start_new_session=True, stdin=subprocess.DEVNULL)
    try:
        os.waitid(os.P_PID, order.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        move.abort()
        move.fail()
        Move(domain, alpha, beta, "--postcopy", *CRAWL).await_progress()
        order.send_signal(signal.SIGCONT)  # It wins the race against its watcher.
        os.waitid(os.P_PID, order.pid, os.WEXITED | os.WNOWAIT)
    finally:
        os.killpg(order.pid, signal.SIGKILL)
        order.wait()
    with the_known_issue():
        assert not was_ordered(alpha)
