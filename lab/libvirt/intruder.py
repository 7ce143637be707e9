"""A hostile VMM, of a user that the agent admits, which poses as a domain's QEMU."""

import ctypes
import itertools
import json
import os
import signal
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

from fake_vmm import BEGIN, RESUME, FakeVmm
from rig import wait_until
from rig.units import MiB

# Another customer's user, which the chaos lists in `local.vmm_users`.
TENANT_UID = 64056

# As pageferry.h has them.
_WANT_VM, _REFUSED = 1, 1
_PR_SET_DUMPABLE = 4


def ticket_of(uuid):
    """As src/vmm/libvirt makes it from the UUID, which anyone can read in QEMU's command line."""
    ticket = 14695981039346656037
    for letter in uuid.encode():
        ticket = (ticket ^ letter) * 1099511628211 % 2**64
    return ticket | 1


class Intruder:
    """Runs on `host` as the user `uid`, and keeps trying to attach under that name and ticket.

    With `steers_to`, which is an address, it says that it runs the VM, and orders it moved there.
    Without, it waits for the VM, and asks to run it if it `claims`. It lies low until begin().
    """

    def __init__(self, domain, host, uid, name, ticket, steers_to="", claims=False):
        rig = domain.cloud.rig
        with tempfile.NamedTemporaryFile(dir=rig.directory, prefix="loot-", delete=False) as file:
            self._report = Path(file.name)
        plan = dict(uid=uid, name=name, ticket=ticket, steers_to=steers_to, claims=claims)
        plan |= dict(size=domain.fields["mib"] * MiB, is_huge=domain.memory == "huge")
        python = ["env", f"PYTHONPATH={Path(__file__).parents[1]}", sys.executable, __file__]
        self._process = rig.adopt(host.agent.launch([*python, json.dumps(plan)], self._report))
        wait_until(lambda: "ready" in self._said() or not self._process.alive, "an intruder")

    def begin(self):
        self._process.signal(signal.SIGUSR1)

    def was_admitted(self):
        return "admitted" in self._said()

    def end(self):
        """Ends it, and names what it got."""
        self._process.signal(signal.SIGTERM)
        if self._process.wait() != 0:
            raise self._process.failure("is the report of an intruder that has crashed")
        return [line.removeprefix("got ") for line in self._said() if line.startswith("got ")]

    def _said(self):
        return list(dict.fromkeys(self._report.read_text().splitlines()))


def _make_vmm(plan):
    memory = open(os.memfd_create("loot", os.MFD_HUGETLB * plan.is_huge), "r+b", buffering=0)
    memory.truncate(plan.size)
    os.fchown(memory.fileno(), plan.uid, plan.uid)
    size = range(plan.size)  # It stands for the content, of which only the length is used.
    vmm = FakeVmm(size, plan.name, not plan.steers_to, file=memory, ticket=plan.ticket)
    if plan.steers_to:
        vmm.mapping.write(b"forged")
    os.setgroups([])
    os.setgid(plan.uid)
    os.setuid(plan.uid)
    ctypes.CDLL(None).prctl(_PR_SET_DUMPABLE, 1)
    return vmm


def _intrude(plan):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGTERM])
    vmm, host = _make_vmm(plan), SimpleNamespace(vmm_socket="/run/pageferry/vmm.sock")
    print("ready", flush=True)
    is_over, is_attached = signal.sigwait([signal.SIGUSR1, signal.SIGTERM]) == signal.SIGTERM, False
    requests = itertools.count(1)
    request = next(requests) * bool(plan.steers_to)
    while not is_over:
        try:
            if not is_attached and (is_attached := vmm.attach(host)):
                print("admitted", flush=True)
            if vmm.progress and vmm.progress[:2] == (request, _REFUSED) and plan.steers_to:
                request = next(requests)
            if is_attached:
                vmm.steer(_WANT_VM * plan.claims, request, plan.steers_to)
        except OSError:
            is_attached = False
        is_over = signal.sigtimedwait([signal.SIGTERM], 0.005)

    was_filled = vmm.incoming and BEGIN in vmm.commands and vmm.read() != bytes(plan.size)
    loot = {
        "a part in the move": BEGIN in vmm.commands,
        "the guest's memory": was_filled,
        "the state of its devices": vmm.loaded is not None,
        "the order to run it": vmm.incoming and RESUME in vmm.commands,
    }
    print(*(f"got {what}" for what, has_it in loot.items() if has_it), sep="\n")


if __name__ == "__main__":
    _intrude(SimpleNamespace(**json.loads(sys.argv[1])))
