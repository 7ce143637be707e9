"""`check`, `list --vms` and a drain name the domains that cannot move, and say why."""

import json
import shutil
import subprocess

import pytest
from libvirt import Cloud, LoadedDomain
from rig import wait_until
from support import ROOT
from support.libvirt.kinds import ON_LSI
from support.libvirt_fleets import join_a_fleet

pytestmark = pytest.mark.heavy

PACKAGED_MOVER = ROOT / "packaging/libvirt/move-domain"
NOVA = "http://openstack.org/xmlns/libvirt/nova/1.1"


def await_words(run, words):
    return wait_until(lambda: words in (said := run()).stdout and said, words, every=0.2)


def test_check_names_a_domain_whose_move_would_be_refused(rig):
    (alpha,) = (cloud := Cloud(rig)).hosts("alpha")
    alpha.cleartext_for_unsupported.unlink()
    LoadedDomain(cloud, memory="private", vcpus=1, devices=ON_LSI).boot(alpha)
    listed = await_words(lambda: alpha.agent.cli("list", "--vms"), "cannot carry db1")
    assert "lsi53c895a" in listed.stdout

    def check():
        command = alpha.agent.cli_command("check", "--json", "--config", alpha.agent.config_file)
        said = json.loads(subprocess.run([*alpha.wrapper, *command], stdout=subprocess.PIPE).stdout)
        return said["ready"], {it["name"]: it for it in said["checks"]}

    ready, found = check()
    assert not ready and found["domain"]["level"] == "problem"
    assert "db1" in found["domain"]["detail"] and "lsi53c895a" in found["domain"]["detail"]
    assert "VMMs attached: 0; domains not attached: 1" in found["agent"]["detail"]

    alpha.set_up_migration_tls()
    assert check()[1]["domain"]["level"] == "warning"
    alpha.cleartext_for_unsupported.touch()
    wait_until(lambda: "domain" not in check()[1], "the refusal to end", every=0.2)


def test_a_drain_says_that_the_packaged_mover_refuses_novas_instances(rig):
    run_it = 'exec sh /etc/pageferry/move-domain "$PAGEFERRY_VM:$PAGEFERRY_DESTINATION"'
    settings = {"libvirt.migrate_command": ["sh", "-c", run_it]}
    operate, alpha, _ = join_a_fleet(rig, cloud := Cloud(rig), **settings)
    shutil.copy(PACKAGED_MOVER, mover := alpha.folder / "etc/pageferry/move-domain")
    LoadedDomain(cloud, memory="private", vcpus=1).boot(alpha)

    def rehearse():
        return operate("drain", "alpha", "--dry-run")

    assert await_words(rehearse, "would be tried").returncode == 0
    alpha.virsh("metadata", "db1", NOVA, "--key", "nova", "--set", "<instance/>")
    assert await_words(rehearse, "stays: it is Nova's").returncode == 13

    drain = await_words(lambda: operate("drain", "alpha", "--detach"), "and is retried until")
    assert "only Nova may move it" in drain.stdout
    operate("uncordon", "alpha").check_returncode()
    mover.write_text("nova live-migration\n")
    assert await_words(rehearse, "would be tried").returncode == 0
