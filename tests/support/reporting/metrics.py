"""What test_metrics.py shares with other tests."""

import re
import subprocess
import urllib.parse
import urllib.request

from rig import wait_until
from rig.process import PATIENCE_S
from support import ROOT

AGENT_PORT, PLANNER_PORT = 7422, 7432


def get(url):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=PATIENCE_S) as response:
        return response.read().decode()


def scraped_host(rig, name):
    host = rig.host(name, start=False)
    host.config["metrics.listen"] = host.endpoint.address
    host.start()
    wait_until(lambda: '"ready"' in host.log.read_text(), f"{name} to be ready")
    return host


def scrape(address, port=AGENT_PORT):
    """Returns each series by its line, once promtool has found no fault with names and units."""
    text = get(f"http://{address}:{port}/metrics")
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    documented = (ROOT / "docs/metrics.md").read_text()
    assert not [name for name in re.findall(r"# TYPE (\w+)", text) if f"`{name}`" not in documented]
    lines = (line.rpartition(" ") for line in text.splitlines() if line[0] != "#")
    return {series: float(value) for series, _, value in lines}
