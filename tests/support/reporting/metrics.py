"""What test_metrics.py shares with other tests."""

import json
import re
import subprocess
import urllib.parse
import urllib.request

from rig import wait_until
from rig.process import PATIENCE_S, Process
from support import ROOT

AGENT_PORT, PLANNER_PORT = 7422, 7432
ALERTS = ROOT / "packaging/prometheus/alerts.yml"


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


class Prometheus:
    def __init__(self, rig, hosts, planners=()):
        targets = [
            dict(targets=[f"{host.endpoint.address}:{AGENT_PORT}"], labels=dict(instance=host.name))
            for host in hosts
        ]
        config = {
            "global": dict(scrape_interval="1s", evaluation_interval="1s"),
            "rule_files": [str(ALERTS)],
            "scrape_configs": [dict(job_name="pageferry-agent", static_configs=targets)],
        }
        targets = [dict(targets=[f"{planner.address}:{PLANNER_PORT}"]) for planner in planners]
        config["scrape_configs"].append(dict(job_name="pageferry-planner", static_configs=targets))
        file = rig.directory / "prometheus.yml"
        file.write_text(json.dumps(config))
        self._address = f"{hosts[0].endpoint.address}:9190"
        command = ["prometheus", f"--config.file={file}", f"--web.listen-address={self._address}"]
        command += [f"--storage.tsdb.path={rig.directory / 'prometheus'}"]
        rig.adopt(Process(command, rig.directory / "prometheus.log"))

    def wait_for(self, query):
        """Returns the labels of the query's results, once it has any."""
        url = f"http://{self._address}/api/v1/query?{urllib.parse.urlencode(dict(query=query))}"

        def ask():
            try:
                return [found["metric"] for found in json.loads(get(url))["data"]["result"]]
            except OSError:
                return None

        return wait_until(ask, query, every=0.2)
