"""One of two separate machines that send VMs back and forth; see README.md."""

import argparse
import threading
import time
from pathlib import Path

from rig import Endpoint, Rig
from rig.certificates import tls_settings

from .move import record_ending
from .record import Record, save

_GROUP = dict(vcpus=16, record="4KiB", write_fraction=0.9, ops_per_s=100)
# They stretch the handover, so that faults land in it and two clocks can put its steps in order.
_SLOW_CALLBACKS = ["--on", "saved=150ms", "--on", "loaded=150ms", "--on", "resumed=150ms"]
# The other machine may start a last migration a little after our time is up.
_LINGER_S = 10


def _parse():
    parser = argparse.ArgumentParser("python3 -m chaos.station", description=__doc__)
    add = parser.add_argument
    add("--name", required=True, help="this machine's name, in its certificate too")
    add("--peer", required=True, help="the other machine's")
    add("--certs", type=Path, required=True, help="a folder that `pageferry certs` has filled")
    add("--rate", required=True, help="link.rate")
    add("--seconds", type=float, default=120, help="for how long migrations are started")
    add("--record", type=Path, required=True, help="where to write this machine's record")
    return parser.parse_args()


class _Shuttle:
    """Sends one VM away whenever it is here."""

    def __init__(self, record, host, peer, vm):
        self._record, self._host, self._peer, self._vm = record, host, peer, vm
        self._seen = set()
        self.has_finished = False

    def run(self, starts_here, until):
        guest = self._vm.boot(self._host) if starts_here else None
        waiting = self._vm.expect(self._host)
        while time.monotonic() < until + _LINGER_S:
            if guest:
                time.sleep(1)
                guest = self._send(guest) if time.monotonic() < until else guest
            elif migration := self._find_new():
                guest = self._follow(migration, "destination", waiting, 0, 0)
                waiting = self._vm.expect(self._host)
        self.has_finished = True

    def _send(self, guest):
        passes = (0, 1, None)[len(self._seen) % 3]
        since_ns, endings = time.monotonic_ns(), len(guest.events("ended"))
        migration = self._record.call(self._host, "migrate", self._vm.name, self._peer, passes)[
            "reply"
        ]["id"]
        hosts = dict(source=self._host.name, destination=self._peer.name)
        self._record.add("move", id=migration, vm=self._vm.name, told_to_fail=False, **hosts)
        return self._follow(migration, "source", guest, since_ns, endings)

    def _find_new(self):
        time.sleep(0.05)
        known = {m.id for m in self._host.migrations() if m.vm == self._vm.name}
        return min(known - self._seen, default=None)

    def _follow(self, migration, side, guest, since_ns, endings):
        """Returns the guest if it runs the VM in the end."""
        self._seen.add(migration)
        while (
            not self._record.call(self._host, "status", migration).get("reply", {}).get("outcome")
        ):
            time.sleep(0.02)
        if guest.ending(endings + 1) in ("moved", "discarded"):
            guest.process.wait()
        runs = record_ending(self._record, migration, side, guest, since_ns)
        return guest if runs else None


def main():
    options, record = _parse(), Record()
    record.add("episode", seed=0, tls=True, impatient=False)
    config = tls_settings(options.certs.resolve(), options.name)
    config |= {"link.listen": "0.0.0.0", "link.rate": options.rate}

    with Rig(keep_logs=options.record.parent) as rig:
        host, peer = rig.host(options.name, config), Endpoint(options.peer, options.peer)
        time.sleep(3)  # For the other machine to start.
        until, shuttles = time.monotonic() + options.seconds, []
        for n, page_size in enumerate(("4KiB", "2MiB", "2MiB")):
            spec = dict(memory="32MiB", page_size=page_size, groups=[_GROUP])
            vm = rig.vm(spec, seed=n, flags=_SLOW_CALLBACKS, copies=3, shared_truth=False)
            record.add("vm", vm=vm.name, page_size=page_size, backing=vm.backing)
            shuttles.append(_Shuttle(record, host, peer, vm))
            starts_here = (options.name < options.peer) == (n % 2 == 0)
            threading.Thread(
                target=shuttles[-1].run, args=(starts_here, until), daemon=True
            ).start()

        time.sleep(options.seconds + 2 * _LINGER_S)
        if not all(shuttle.has_finished for shuttle in shuttles):
            record.add("hang", what="a VM's last migration did not end")
    wall_ns = time.time_ns() - time.monotonic_ns()
    for entry in record.entries:
        entry |= {key: entry[key] + wall_ns for key in ("at_ns", "asked_ns") if key in entry}
    save(record.in_order(), options.record)


if __name__ == "__main__":
    main()
