"""What the command and the metrics port say is whole and true."""

import os
import stat
import subprocess
from pathlib import Path

import pytest
from rig import PROGRAMS, wait_until
from support import ENDLESS, move
from support.staging import SMALL

SCRAPE = """
import sys, urllib.request
get = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
for _ in range(20):
    get(f"http://{sys.argv[1]}:7422/metrics", timeout=60).read()
"""


@pytest.mark.heavy
def test_a_scrape_from_another_machine_arrives_whole(rig):
    a = rig.host("a", own_network=True)
    b = rig.host("b", {"metrics.listen": "0.0.0.0"}, own_network=True)
    wait_until(lambda: '"ready"' in b.log.read_text(), "the agent to be ready")
    link, vm = rig.packet_link(b), rig.vm(SMALL)
    vm.boot(a), vm.expect(b)
    a.migrate(vm.name, link, ENDLESS)
    a.wait(vm.name, lambda now: now.passes > 2)
    subprocess.run(
        [*a.wrapper, "/usr/bin/python3", "-c", SCRAPE, link.endpoint.address], check=True
    )


def test_output_that_could_not_be_written_is_an_error(rig, a, b):
    move(vm := rig.vm(SMALL), a, b)
    for command in ("report -o -", "explain --json", "status"):
        for device, code in (("/dev/null", 0), ("/dev/full", 1)):
            with open(device, "w") as output:
                done = subprocess.run(a.cli_command(*command.split(), vm.name), stdout=output)
            assert done.returncode == code


def test_check_warns_of_a_certificate_that_expires_before_its_chain(rig):
    host = rig.host("a", start=False)
    ca, key = host.config["tls.ca"], host.config["tls.key"]
    request = ["openssl", "req", "-x509", "-key", key, "-subj", "/CN=a", "-days", "1"]
    request += ["-CA", ca, "-CAkey", ca.with_suffix(".key"), "-addext", "subjectAltName=DNS:a"]
    request += ["-addext", "basicConstraints=CA:FALSE"]
    host.config["tls.certificate"].write_bytes(subprocess.check_output(request) + ca.read_bytes())
    host.start()
    lines = host.cli("check", "--config", host.config_file).stdout.splitlines()
    verdict = next(line for line in lines if "certificates" in line)
    assert verdict.startswith("warning"), verdict


def problems_of(host):
    lines = host.cli("check", "--config", host.config_file).stdout.splitlines()
    return "\n".join(line for line in lines if line.startswith("problem"))


@pytest.mark.skipif(
    PROGRAMS.parent.name != "release", reason="a sanitizer needs access to its own process"
)
def test_check_tries_as_the_users_of_the_vmms_and_of_the_agent(rig):
    host = rig.host("a", {"local.vmm_users": [0]})
    assert problems_of(host) == ""
    os.chown(host.directory, 61001, 61001)
    assert "as the user 61001: reading" in problems_of(host)

    host.stop()
    host.config["local.vmm_users"] = [61002]
    host.start()
    # As on a host whose udev has not given the device to the VMMs' group.
    closed = 'test ! -e /dev/userfaultfd || mount --bind "$0" /dev/userfaultfd; exec "$@"'
    device = os.stat("/dev/userfaultfd").st_rdev if os.path.exists("/dev/userfaultfd") else 0
    os.mknod(node := rig.directory / "userfaultfd", stat.S_IFCHR | 0o600, device)
    host.wrapper = ["unshare", "--mount", "sh", "-ec", closed, node]
    if Path("/proc/sys/vm/unprivileged_userfaultfd").read_text() == "0\n":
        assert "as the user 61002" in problems_of(host)
