"""What the commands say of domains that pageferry has not moved, or cannot."""

import json
import subprocess

import pytest
import support.libvirt.basics
from libvirt import NATIVE
from rig import wait_until
from support.libvirt.basics import aborted, booted, moved

cloud, hosts = support.libvirt.basics.cloud, support.libvirt.basics.hosts
pytestmark = pytest.mark.heavy


def test_an_earlier_move_does_not_pass_for_one_that_qemu_has_made(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    aborted(domain, alpha, beta)
    for host in hosts:
        host.agent.wait("db1")
        assert "EARLIER" not in host.agent.cli("status", "db1").stdout
    earlier = alpha.agent.status("db1").id
    why = moved(domain, alpha, beta, "--compressed").why_native()
    latest = alpha.agent.status("db1")
    assert (latest.outcome, latest.mover, latest.mover_reason) == ("completed", "qemu", why)
    wait_until(lambda: "EARLIER" in beta.agent.cli("status", "db1").stdout, "the truth", 20)
    assert "EARLIER" not in alpha.agent.cli("status", earlier).stdout

    moved(domain, beta, alpha).by_pageferry()
    for host in hosts:
        assert "EARLIER" not in host.agent.cli("status", "db1").stdout


@pytest.mark.parametrize("options", [{}, {"emulator": NATIVE}], ids=["ours", "native"])
def test_the_list_says_which_domains_are_not_attached(cloud, options):
    (alpha,) = cloud.hosts("alpha")
    booted(cloud, **options)
    assert ("not attached" in alpha.agent.cli("list", "--vms").stdout) == bool(options)


@pytest.mark.parametrize("lacks", [None, "local.vmm_users", "/dev/userfaultfd"])
def test_check_says_what_libvirt_lacks(cloud, lacks):
    (alpha,) = cloud.hosts("alpha", config={lacks: []} if lacks == "local.vmm_users" else {})
    if lacks == "/dev/userfaultfd":
        conf = alpha.folder / "etc/libvirt/qemu.conf"
        conf.write_text(conf.read_text().replace(f', "{lacks}"]', f']  # "{lacks}"'))
    command = alpha.agent.cli_command("check", "--json", "--config", alpha.agent.config_file)
    said = subprocess.run([*alpha.wrapper, *command], capture_output=True, text=True).stdout
    (finding,) = (check for check in json.loads(said)["checks"] if check["name"] == "libvirt")
    assert finding["level"] == ("warning" if lacks else "ok")
    assert (lacks or "") in finding["detail"]
