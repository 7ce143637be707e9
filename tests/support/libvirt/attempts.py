"""What test_libvirt_attempts.py shares with other tests."""

import json
import re
import subprocess
import sys

from support.libvirt_fleets import VIRSH_MIGRATE

SETTINGS = {"libvirt.migrate_command": VIRSH_MIGRATE, "metrics.listen": "127.0.0.1"}
COMPLETED = 'pageferry_migrations_total{result="completed",role="source"}'
BY_QEMU = 'pageferry_migrations_not_carried_total{mover="qemu"}'
SCRAPE = """
import http.client
(agent := http.client.HTTPConnection("127.0.0.1", 7422)).request("GET", "/metrics")
print(agent.getresponse().read().decode())
"""


def scrape(host):
    return subprocess.check_output([*host.wrapper, sys.executable, "-c", SCRAPE], text=True)


def counted(host, series):
    return float(re.search(rf"^{re.escape(series)} (\S+)$", scrape(host), re.M)[1])


def listed(host):
    """The outcome and the mover of each line of `pageferry list`."""
    moves = json.loads(host.agent.cli("--json", "list").stdout)["migrations"]
    return [(m["outcome"][8:].lower(), m["mover"][6:].lower()) for m in moves]
