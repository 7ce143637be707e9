"""Tests that run side by side never give two daemons one address."""

import contextlib
import subprocess
import sys

TAKE = """
from rig.network import loopback_address
print(*(loopback_address() for _ in range(5000)), flush=True)
input()
"""


def test_no_address_is_given_out_twice():
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with contextlib.ExitStack() as stack:
        command = [sys.executable, "-c", TAKE]
        takers = [stack.enter_context(subprocess.Popen(command, **pipes)) for _ in range(5)]
        addresses = {address for taker in takers for address in taker.stdout.readline().split()}
        for taker in takers:
            taker.communicate("\n")
    assert len(addresses) == 25_000
