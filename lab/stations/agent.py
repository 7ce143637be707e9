"""What the agents of all stations have in common."""

import argparse
import shutil
from typing import Any

from rig import PROGRAMS, Endpoint
from rig.certificates import tls_settings
from rig.host import Host


def make_agent(options: argparse.Namespace, settings: dict[str, Any]) -> Host:
    """Its sockets are in `--run-dir`, and its disk is in `--state-dir`. It is not yet started."""
    state = options.state_dir / "pageferry"
    settings = {
        **tls_settings(options.certs / "fleet", options.name),
        "state_dir": state,
        "link.listen": options.address,
        **settings,
        **dict(options.set),
    }
    agent = Host(PROGRAMS, options.run_dir, options.name, settings, tls=True)
    agent.endpoint = Endpoint(options.name, options.address)
    agent.log = options.spool / "agent.log"
    # The package's tmpfiles.d entry does this.
    if (state / "left").is_dir():
        shutil.copytree(state / "left", f"{agent.vmm_socket}.left", symlinks=True)
    return agent
