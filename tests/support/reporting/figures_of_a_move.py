"""What test_figures_of_a_move.py shares with other tests."""

import re

from support.reporting.metrics import AGENT_PORT, get


def scrape(host, pattern):
    text = get(f"http://{host.endpoint.address}:{AGENT_PORT}/metrics")
    return re.findall(pattern, text, re.MULTILINE)
