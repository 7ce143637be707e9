"""What chaos does last: a move on storage that fails, a supervisor's restart, and a power-off."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig import RigError, wait_until
from rig.storage import ERRORS, TROUBLES, Storage

from .monitor import Monitor
from .shuttle import Shuttle
from .site import Site

# What Linux writes to the port that SeaBIOS has given to ACPI.
POWER_OFF = "o /h 0x604 0x2000"


def play(site: Site, shuttle: Shuttle, dice: random.Random) -> None:
    """Each QEMU that starts from now on has a fence directory. The VM does not outlive this."""
    storage = Storage(site.rig.directory / "fence", dice.choice(TROUBLES))
    variables = storage.variables | {"PAGEFERRY_FENCE": str(storage.folder)}
    site.inside = [*site.inside, "env", *(f"{name}={value}" for name, value in variables.items())]
    shuttle.guest.install(with_monitor=True)
    shuttle.begin(passes=0)
    shuttle.finish()
    _move_on_troubled_storage(shuttle, storage)
    _restart_where_it_was(shuttle)
    shuttle.guest.audit()
    print(f"     on {shuttle.source.name:5}  storage {storage.trouble}, and a restart: refused")
    _power_off_in_postcopy(shuttle)
    print("               a power-off in postcopy: completed", flush=True)


def _move_on_troubled_storage(shuttle: Shuttle, storage: Storage) -> None:
    shuttle.begin()
    shuttle.await_phase("handover")
    with ThreadPoolExecutor(1) as thread, storage.troubled():
        backup = thread.submit(storage.back_up, 1.5)
        time.sleep(0.3)
    backup.result()
    shuttle.finish("completed", *["failed"] * (storage.trouble in ERRORS))


def _restart_where_it_was(shuttle: Shuttle) -> None:
    """With no agent there and no locks of QEMU's, only the fence can refuse it."""
    guest, host = shuttle.guest, shuttle.destination
    said = len(guest.log.read_bytes())
    host.kill()
    guest.install(
        [word.replace("if=virtio", "if=virtio,file.locking=off") for word in guest.command]
    )
    second = guest.start(host)
    wait_until(lambda: not second.alive, "a second QEMU of the VM to be refused")
    if b"would run twice" not in guest.log.read_bytes()[said:]:
        raise second.failure("was not refused by the fence")
    guest.install(with_monitor=True)
    host.start()


def _power_off_in_postcopy(shuttle: Shuttle) -> None:
    shuttle.begin(passes=0, max_rate_gbit=0.01)
    shuttle.await_phase("postcopy")
    shuttle.destination.wait(shuttle.guest.name, lambda now: now.phase in ("postcopy", "ended"))
    monitor = Monitor(shuttle.guest.monitor_socket(shuttle.destination))
    wait_until(lambda: monitor.execute("query-status")["running"], "the guest to run")
    monitor.send("human-monitor-command", {"command-line": POWER_OFF})
    for host in (shuttle.source, shuttle.destination):
        if (ended := host.wait(shuttle.guest.name)).outcome != "completed":
            raise RigError(f"{host.name} says of a guest that powered off in postcopy: {ended}")
