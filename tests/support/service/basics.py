"""What test_service.py shares with other tests."""

import os
import shutil
from pathlib import Path

AGENT_USER = 61001


def unprivileged_host(rig, name, capabilities=""):
    host = rig.host(name, {"threads.realtime": True}, start=False)
    rig.directory.chmod(0o755)
    host.config["tls.key"].parent.chmod(0o755)
    for file in (host.directory, host.config["tls.key"]):
        os.chown(file, AGENT_USER, AGENT_USER)
    # The build may lie where only root can go.
    host.agent = Path(shutil.copy(host.agent, host.directory))
    host.agent_wrapper = [
        *("prlimit", "--memlock=0", "--rtprio=0", "setpriv", "--clear-groups", "--no-new-privs"),
        *(f"--reuid={AGENT_USER}", f"--regid={AGENT_USER}", "--pdeathsig=keep"),
        *(f"--{kind}=-all{capabilities}" for kind in ("inh-caps", "ambient-caps", "bounding-set")),
    ]
    host.start()
    return host
