"""Postcopy begins at the agent's moment, and by the manager's order alone."""

import json
import os
import subprocess
from pathlib import Path

import pytest
import support.libvirt.basics
from libvirt import NATIVE, LoadedDomain, Move
from rig import wait_until
from rig.process import Process
from support.fleets import happens
from support.known import known_issue, the_known_issue
from support.libvirt.basics import A_MINUTE_MS, CRAWL, booted, moved
from support.libvirt.domain_fates import MIGRATE, moving_by
from support.libvirt.postcopy_orders import ORDER, was_ordered
from support.libvirt_fleets import join_a_fleet
from support.service.packaging import PACKAGING

cloud = support.libvirt.basics.cloud
pytestmark = pytest.mark.heavy
NOVA = "http://openstack.org/xmlns/libvirt/nova/1.1"
OSINFO = "http://libosinfo.org/xmlns/libvirt/domain/1.0"


def outrunning(domain, source, destination, *flags):
    """The guest rewrites more than ever fits in the downtime."""
    source.virsh("migrate-setmaxdowntime", domain.name, 1)
    source.limit(800)
    return Move(domain, source, destination, *flags)


def await_note(host, words):
    wait_until(lambda: words in host.agent.cli("status", "db1").stdout, words, every=0.1)


def packaged_mover(cloud, most_seconds=600):
    """The packaged script, but for the lab's transport and storage."""
    script = (PACKAGING / "libvirt/move-domain").read_text()
    script = script.replace("qemu+ssh", "qemu+tcp").replace("--live", "--live --unsafe")
    script = script.replace("/usr/libexec/pageferry/order-postcopy", ORDER[0])
    script = script.replace("most_seconds=600", f"most_seconds={most_seconds}")
    (file := cloud.storage / "move-domain").write_text(script)
    run = f'PATH=$PATH:/run/build/bin exec sh {file} "$PAGEFERRY_VM:$PAGEFERRY_DESTINATION"'
    return {"libvirt.migrate_command": ["sh", "-c", run], "libvirt.postcopy_command": ORDER}


@pytest.mark.parametrize("unset", [{}, {"libvirt.postcopy_command": []}], ids=["both", "one"])
def test_the_packaged_commands_move_a_guest_that_outruns_the_link_without_slowing_it(cloud, unset):
    alpha, beta = cloud.hosts("alpha", "beta", config=packaged_mover(cloud) | unset)
    domain = booted(cloud)
    alpha.virsh("metadata", "db1", OSINFO, "--key", "libosinfo", "--set", "<libosinfo/>")
    alpha.virsh("migrate-setmaxdowntime", "db1", 1)
    alpha.limit(800)
    said = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert said.returncode == 0, said.stdout
    ended = alpha.agent.status("db1")
    assert ended.passes >= 2 and "throttle" not in said.stdout
    assert was_ordered(alpha)
    assert not any('"auto-converge","state":true' in line for line in alpha.dialogue())
    domain.audit()


@pytest.mark.parametrize("options", [{"emulator": NATIVE}, {"memory": "private"}], ids=str)
def test_they_destroy_no_paused_domain_that_qemus_own_migration_has_brought(cloud, options):
    alpha, beta = cloud.hosts("alpha", "beta", config=packaged_mover(cloud))
    domain = booted(cloud, vcpus=1, **{"memory": "small", **options})
    alpha.virsh("suspend", "db1")
    alpha.agent.cli("migrate", "db1", "--to", "beta").check_returncode()
    if "emulator" in options:  # There pageferry cannot have QEMU take the disks.
        said = beta.agent.cli("migrate", "db1", "--to", "alpha")
        assert said.returncode == 5 and "Resume it first" in said.stderr
        assert "Resume it first" in beta.agent.vms()["db1"].obstacle
        beta.virsh("resume", "db1")
        wait_until(lambda: not beta.agent.vms()["db1"].obstacle, "the agent to see it run")
        beta.virsh("suspend", "db1")
    beta.agent.cli("migrate", "db1", "--to", "alpha").check_returncode()
    alpha.virsh("resume", "db1")
    domain.audit()


def test_nor_does_another_command(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=moving_by(MIGRATE))
    booted(cloud, vcpus=1, memory="small", emulator=NATIVE)
    alpha.virsh("suspend", "db1")
    alpha.agent.cli("migrate", "db1", "--to", "beta").check_returncode()
    beta.agent.cli("migrate", "db1", "--to", "alpha")
    assert "bdrv_inactivate_recurse" not in beta.domain_log("db1")
    assert beta.qemu("db1")


def test_they_give_up_on_one_that_outruns_the_link_and_gets_no_postcopy(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=packaged_mover(cloud, most_seconds=1))
    script = cloud.storage / "move-domain"
    script.write_text(script.read_text().replace("most_passes=30", "most_passes=0"))
    domain = booted(cloud, memory="private")
    alpha.virsh("migrate-setspeed", "db1", 1)
    said = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert said.returncode == 10 and "outruns the link" in said.stdout, said.stdout
    assert alpha.state("db1").startswith("running") and not beta.state("db1")
    domain.audit()


def test_they_still_move_one_that_needs_qemus_own_migration(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=packaged_mover(cloud))
    domain = booted(cloud, memory="private")
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    said = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert said.returncode == 0, said.stdout
    domain.audit()


def test_and_one_that_is_paused(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=packaged_mover(cloud))
    domain = booted(cloud)
    alpha.virsh("suspend", "db1")
    said = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert said.returncode == 0, said.stdout
    assert beta.state("db1").startswith("paused")
    beta.virsh("resume", "db1")
    domain.audit()


def test_and_one_whose_name_another_has_with_a_blank_after_it(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=packaged_mover(cloud))
    booted(cloud)
    alpha.virsh("create", "--paused", LoadedDomain(cloud, "db1 ", load_mib=4).xml())
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    said = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert said.returncode == 0, said.stdout
    assert beta.virsh("list", "--name").split() == ["db1"]
    assert beta.state("db1").startswith("running")


def test_but_no_instance_behind_novas_back(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=packaged_mover(cloud))
    booted(cloud)
    alpha.virsh("metadata", "db1", NOVA, "--key", "nova", "--set", "<instance/>")
    said = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert said.returncode == 10 and "only Nova may move it" in said.stdout
    assert alpha.state("db1").startswith("running") and not beta.state("db1")


@known_issue("nothing tells whether an operator's own command has asked the domain's manager")
def test_nor_by_a_command_of_ones_own(cloud):
    own = {"libvirt.postcopy_command": ["virsh", "-c", "qemu:///system", "migrate-postcopy"]}
    alpha, beta = cloud.hosts("alpha", "beta", config=own)
    domain = booted(cloud)
    alpha.virsh("metadata", "db1", NOVA, "--key", "nova", "--set", "<instance/>")
    outrunning(domain, alpha, beta, "--postcopy").succeed()
    with the_known_issue():
        assert not was_ordered(alpha)


def test_the_packaged_order_refuses_a_managers_domain_and_precopy_goes_on(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.postcopy_command": ORDER})
    domain = booted(cloud)
    alpha.virsh("metadata", "db1", NOVA, "--key", "nova", "--set", "<instance/>")
    move = outrunning(domain, alpha, beta, "--postcopy")
    await_note(alpha, "a manager's metadata, <nova:instance>")
    passes = alpha.agent.status("db1").passes
    assert alpha.agent.wait("db1", lambda now: now.passes > passes + 1).phase == "precopy"
    assert not was_ordered(alpha)
    move.abort()
    move.fail()
    domain.audit()


def test_a_command_that_fails_is_tried_again(cloud):
    cue = cloud.storage / "cue"
    script = f'[ -e {cue} ] || {{ echo no token >&2; exit 3; }}; exec {ORDER[0]} "$0"'
    alpha, beta = cloud.hosts(
        "alpha", "beta", config={"libvirt.postcopy_command": ["sh", "-c", script]}
    )
    move = outrunning(domain := booted(cloud), alpha, beta, "--postcopy")
    await_note(alpha, "exited with status 3: no token; precopy goes on")
    cue.touch()
    move.succeed()
    assert move.by_pageferry() and was_ordered(alpha)
    domain.audit()


def test_a_command_that_hangs_gets_only_the_uuid_and_ends_with_its_move(cloud):
    said = cloud.storage / "said"
    script = f'echo "$# $1" >>{said}; sleep 900 >>{said}; true'
    config = {"libvirt.postcopy_command": ["sh", "-c", script, "sh"]}
    alpha, beta = cloud.hosts("alpha", "beta", config=config)
    move = outrunning(domain := booted(cloud), alpha, beta, "--postcopy")
    await_note(alpha, "libvirt.postcopy_command has been running for")
    passes = alpha.agent.status("db1").passes
    assert alpha.agent.wait("db1", lambda now: now.passes > passes + 1).phase == "precopy"
    assert said.read_text() == f"1 {alpha.virsh('domuuid', 'db1')}\n"

    def sleeps():
        return any(os.path.realpath(fd) == str(said) for fd in Path("/proc").glob("[0-9]*/fd/1"))

    assert sleeps()
    move.abort()
    move.fail()
    wait_until(lambda: not sleeps(), "the command to be ended", every=0.1)
    domain.audit()


def test_a_late_order_does_not_reach_the_domains_next_move(cloud):
    order = ["env", "PATH=/usr/bin:/bin:/run/build/bin", *ORDER]
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.postcopy_command": ["true"]})
    domain = booted(cloud, memory="small", vcpus=1)
    order = [*alpha.wrapper, *order, alpha.virsh("domuuid", "db1")]
    (move := Move(domain, alpha, beta, "--postcopy", *CRAWL)).await_progress()
    alpha.agent.cli("postcopy", "db1").check_returncode()
    move.abort()
    move.fail()
    (move := Move(domain, alpha, beta, "--postcopy", *CRAWL)).await_progress()
    assert subprocess.run(order).returncode == 1 and not was_ordered(alpha)
    alpha.agent.cli("postcopy", "db1").check_returncode()
    subprocess.run(order, check=True)
    move.succeed()


def test_a_virsh_that_is_held_up_ends_with_its_move(cloud):
    held, virsh = cloud.storage / "held", cloud.storage / "virsh"
    hold = f'[ "$1" != migrate-postcopy ] || {{ touch {held}; exec sleep 900; }}'
    virsh.write_text(f'#!/bin/sh\n{hold}\nexec /usr/bin/virsh "$@"\n')
    virsh.chmod(0o755)
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.postcopy_command": ["true"]})
    domain = booted(cloud, memory="small", vcpus=1)
    path = f"PATH={cloud.storage}:/usr/bin:/bin:/run/build/bin"
    command = [*alpha.wrapper, "env", path, *ORDER, alpha.virsh("domuuid", "db1")]
    (move := Move(domain, alpha, beta, "--postcopy", *CRAWL)).await_progress()
    alpha.agent.cli("postcopy", "db1").check_returncode()
    order = cloud.rig.adopt(Process(command, cloud.rig.directory / "order.log"))
    wait_until(held.exists, "virsh to be held up")
    move.abort()
    move.fail()
    assert order.wait() != 0 and not was_ordered(alpha)


def test_no_command_runs_for_a_move_that_does_not_permit_postcopy(cloud):
    config = {"libvirt.postcopy_command": ["sh", "-c", f"touch {cloud.storage}/ran"]}
    alpha, beta = cloud.hosts("alpha", "beta", config=config)
    outrunning(booted(cloud), alpha, beta).await_progress(
        lambda job: job.get("memory_iteration", 0) > 8
    )
    refused = alpha.agent.cli("postcopy", "db1")
    assert refused.returncode == 5 and "has not permitted postcopy" in refused.stderr
    assert not happens((cloud.storage / "ran").exists, 1)


def test_an_operator_can_have_it_ordered_sooner(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.postcopy_command": ORDER})
    move = Move(domain := booted(cloud), alpha, beta, "--postcopy", *CRAWL)
    move.await_progress()
    assert not happens(lambda: alpha.agent.status("db1").phase != "precopy", 2)
    assert alpha.agent.cli("postcopy", "db1").returncode == 0
    move.succeed()
    assert move.by_pageferry().passes == 0
    domain.audit()


@pytest.mark.parametrize("has_command", [True, False])
def test_a_drains_deadline_cuts_a_domains_precopy_short_or_says_why_not(rig, cloud, has_command):
    settings = packaged_mover(cloud) | ({} if has_command else {"libvirt.postcopy_command": []})
    operate, alpha, beta = join_a_fleet(rig, cloud, **settings)
    domain = booted(cloud)
    alpha.virsh("migrate-setspeed", "db1", 1)
    assert operate("drain", "alpha", "--detach").returncode == 0
    wait_until(lambda: alpha.job("db1").get("memory_processed"), "precopy", every=0.2)
    said = operate("drain", "alpha", "--deadline", "3s")
    if has_command:
        ended = alpha.agent.wait("db1")
        assert (ended.outcome, ended.passes) == ("completed", 0)
    else:
        assert said.returncode == 13 and "set libvirt.postcopy_command" in said.stdout
    domain.audit()


def test_a_unit_that_fails_gives_its_own_reason_and_never_an_earlier_one(tmp_path):
    """A stand-in for systemctl runs the unit's command, unless it is told to deny access."""
    scripts = PACKAGING / "libvirt"
    (systemctl := tmp_path / "systemctl").write_text(
        f"""#!/bin/sh
        [ -z "$DENIES" ] || {{ echo Access denied >&2; exit 4; }}
        {scripts}/keep-errors "/run/pageferry-libvirt/$3" sh -c "$UNIT" 2>/dev/null ||
          {{ echo Job failed. See the journal. >&2; exit 1; }}"""
    )
    systemctl.chmod(0o755)
    run = f"{scripts}/run-unit move db1:beta 2>&1; echo $?"
    steps = f"""mount -t tmpfs none /run && mkdir /run/pageferry-libvirt && PATH={tmp_path}:$PATH
        UNIT='echo no route >&2; exit 3' {run}
        DENIES=1 {run}
        UNIT=true {run}
        ls /run/pageferry-libvirt"""
    said = subprocess.check_output(["unshare", "--mount", "sh", "-c", steps], text=True)
    assert said.splitlines() == ["no route", "1", "Access denied", "1", "0"]


def test_a_hosts_cap_slows_the_guest_and_holds_the_order_back_until_an_operator_gives_it(cloud):
    config = {"libvirt.postcopy_command": ORDER, "libvirt.max_postcopy": "1us"}
    alpha, beta = cloud.hosts("alpha", "beta", config=config)
    domain = booted(cloud)
    move = outrunning(domain, alpha, beta, "--postcopy")
    move.await_progress()
    held = alpha.agent.wait("db1", lambda now: now.throttle.active and now.postcopy_note)
    assert "would outlast libvirt.max_postcopy" in held.postcopy_note
    alpha.agent.cli("postcopy", "db1")
    move.succeed()
    domain.audit()


def test_a_hosts_cap_that_is_met_slows_nothing(cloud):
    config = {"libvirt.postcopy_command": ORDER, "libvirt.max_postcopy": "1h"}
    alpha, beta = cloud.hosts("alpha", "beta", config=config)
    outrunning(booted(cloud), alpha, beta, "--postcopy").succeed()
    assert was_ordered(alpha) and not alpha.agent.wait("db1").throttle.throttled_s


def test_a_host_verifies_one_move_in_so_many_of_those_that_can_be(cloud):
    config = {"libvirt.postcopy_command": ORDER, "libvirt.verify_one_in": 2}
    alpha, beta = cloud.hosts("alpha", "beta", config=config)
    domain = booted(cloud)

    def missed_blocks(source):
        source.agent.wait("db1")
        return json.loads(source.agent.cli("status", "db1", "--json").stdout).get("missed_blocks")

    # Comparing would never fit this downtime, so the next move has its turn.
    move = outrunning(domain, alpha, beta)
    move.await_progress()
    move.abort()
    move.fail()
    assert "goes unverified" in alpha.agent.log.read_text()
    outrunning(domain, alpha, beta, "--postcopy").succeed()
    assert int(missed_blocks(alpha)) == 0

    moved(domain, beta, alpha)
    assert int(missed_blocks(beta)) == 0
    moved(domain, alpha, beta)
    assert missed_blocks(alpha) is None
    domain.audit()
