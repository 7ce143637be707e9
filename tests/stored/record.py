"""Has a checkout's programs move a VM and begin a rollout, and keeps what they stored and showed.

    PYTHONPATH=CHECKOUT/lab /usr/bin/python3 tests/stored/record.py tests/stored/COMMIT

Run it, as root, on each release that lab/RELEASE comes to name. Never change what it has written.
"""

import base64
import json
import shutil
import sys
from pathlib import Path

from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import Rig, wait_until

CELL = "east"


def as_json(shown):
    return json.dumps(shown, default=lambda x: x.hex() if isinstance(x, bytes) else vars(x))


def record(rig, folder):
    plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths)
    a, b = (Machine(rig, name, CELL, name, plane.addresses(CELL), "64MiB") for name in "ab")
    a.vmms.boot("db", "4MiB")
    plane.await_hosts(2)
    a.host.migrate("db", b.host, precopy_passes=0)
    a.host.wait("db")
    plane.ask("cordon", "b")
    plane.ask("rollout", "start", "--detach", "--name", "june", "--max-out-per-cell", 1)
    plane.ask("rollout", "pause")

    def is_debriefed():
        return not vars(a.host.api.call("GetReport", id_or_vm="db")).get("debrief_is_pending")

    wait_until(is_debriefed, "the debrief")
    a.host.stop()
    a.host.start()
    (folder / "state").mkdir(parents=True)
    for file in a.host.config["state_dir"].iterdir():
        if file.suffix in (".migration", ".recording", ".traces"):
            shutil.copy(file, folder / "state")
    report = a.host.api.call("GetReport", id_or_vm="db")
    shown = dict(report=report, rollout=plane.ask("rollout", "status")[0]["rollout"])
    (folder / "shown.json").write_text(as_json(shown) + "\n")
    stored = json.loads(plane.etcd[0].ctl("get", f"/pageferry/{CELL}/intent", "-w", "json").stdout)
    (folder / "intent").write_bytes(base64.b64decode(stored["kvs"][0]["value"]))


if __name__ == "__main__":
    with Rig() as rig:
        record(rig, Path(sys.argv[1]))
