"""What test_packaging.py shares with other tests."""


from rig import wait_until
from rig.process import Process
from support import ROOT

PACKAGING = ROOT / "packaging"


def path_with(rig, **scripts):
    """A setting of PATH that has our programs, and those shell scripts."""
    (folder := rig.directory / "bin").mkdir(exist_ok=True)
    for name, script in scripts.items():
        (folder / name).write_text(f"#!/bin/sh\n{script}\n")
        (folder / name).chmod(0o755)
    return f"PATH={folder}:{rig.programs}:/usr/bin:/bin"


def shut_down(rig, host, state="stopping", agent=1, wrapper=()):
    """Does what pageferry-shutdown.service does as it is stopped. `agent` is its unit's MainPID."""
    systemctl = f'[ "$1" = is-system-running ] && echo {state} || echo {agent}'
    path = path_with(
        rig, systemctl=systemctl, setpriv='shift 6; exec /usr/bin/setpriv --pdeathsig KILL "$@"'
    )
    command = ["env", path, "sh", PACKAGING / "systemd/end-migrations.sh", host.config_file]
    return rig.adopt(Process([*wrapper, *command], rig.directory / "shutdown.log"))


def await_waiting(rig, shutdown):
    log = rig.directory / "shutdown.log"
    wait_until(lambda: log.read_text().count("POSTCOPY") > 1 or not shutdown.alive, "two rounds")
    assert shutdown.alive, log.read_text()
