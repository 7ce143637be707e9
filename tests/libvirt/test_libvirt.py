"""`virsh migrate` between two real libvirtds: each thing that docs/libvirt.md promises."""

import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
import suites
import support.libvirt.basics
from libvirt import NATIVE, Cloud, LoadedDomain, Move, VirshError, chaos, demo
from qemu import Client
from rig import wait_until
from rig.units import MiB
from support.known import KnownIssue, the_known_issue
from support.libvirt.basics import (
    A_MINUTE_MS,
    CRAWL,
    FLAT_OUT,
    aborted,
    booted,
    held_at_the_offer,
    moved,
    switched_over,
)

cloud = support.libvirt.basics.cloud
hosts = support.libvirt.basics.hosts
wiretap = support.libvirt.basics.wiretap

pytestmark = pytest.mark.heavy


def test_the_demo(capsys):
    demo.run(small=True)
    assert "the balances agree" in capsys.readouterr().out


@pytest.mark.xfail(
    suites.OWN.libvirt > 9,
    reason="the destination of an aborted move lacks the event of its shutdown",
    raises=KnownIssue,
    strict=True,
)
def test_libvirts_events_are_those_of_qemus_own_migration(rig):
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = hosts = cloud.hosts("alpha", "beta")
    domains = [LoadedDomain(cloud, "ours"), LoadedDomain(cloud, "theirs", emulator=NATIVE)]
    for domain in domains:
        alpha.virsh("create", domain.xml())
    for domain in domains:
        domain.await_boot(alpha)
    watchers = [host.watch_events() for host in hosts]

    for domain in domains:
        aborted(domain, alpha, beta)
        plain = moved(domain, alpha, beta)
        early = switched_over(domain, beta, alpha, "--p2p", "--postcopy-bandwidth", "50")
        early.succeed()
        if domain.name == "ours":
            assert plain.by_pageferry().postcopy_s == 0
            assert early.by_pageferry().postcopy_s > 0
        domain.audit()
        alpha.virsh("destroy", domain.name)

    def events_of(name):
        told = rf"event '(lifecycle|job-completed)' for domain '{name}':(.*)"
        return [re.findall(told, "\n".join(events())) for events in watchers]

    def have_ended():
        return all(("lifecycle", " Stopped Destroyed") in events_of(d.name)[0] for d in domains)

    wait_until(have_ended, "the last events")
    assert ("lifecycle", " Suspended Post-copy") in events_of("ours")[1]
    with the_known_issue():
        assert events_of("ours") == events_of("theirs")


def test_libvirt_steers_the_job_and_postcopy_is_only_permitted(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    with Client(cloud) as client:
        alpha.virsh("migrate-setmaxdowntime", "db1", 1)
        move = Move(domain, alpha, beta, "--postcopy", "--auto-converge", *CRAWL)
        first = move.await_progress()
        job = move.await_progress(lambda job: job["memory_remaining"] < first["memory_remaining"])
        assert job["memory_total"] >= 256 * MiB and job["time_elapsed"] > first["time_elapsed"]
        assert job["memory_processed"] < 8 * MiB + 2 * MiB * job["time_elapsed"] / 1000
        assert "precopy" in alpha.agent.cli("status", "db1").stdout

        # The guest rewrites more than fits in the downtime, so passes go on, and it is slowed.
        alpha.virsh("migrate-setspeed", "db1", 100)
        job = move.await_progress(lambda job: job["memory_iteration"] >= 5)
        assert job["memory_dirty_rate"] > 0 and alpha.state("db1").startswith("running")
        move.await_progress(lambda job: job.get("auto_converge_throttle"))

        alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
        move.succeed()
        assert move.by_pageferry().postcopy_s == 0
        assert 0 < beta.job("db1", "--completed")["downtime"] < A_MINUTE_MS
        page = cloud.rig.directory / "report.html"
        beta.agent.cli("report", "db1", "-o", page).check_returncode()
        assert "db1" in page.read_text()

        assert aborted(domain, beta, alpha).migrations(beta)[-1].outcome == "cancelled"
        # As natively, this limit makes postcopy last.
        move = switched_over(domain, beta, alpha, "--postcopy-bandwidth", "1")
        wait_until(lambda: alpha.state("db1") == "running (post-copy)", "postcopy")
        # The source hears of it from its own agent, so either libvirtd may be the first.
        wait_until(lambda: beta.state("db1") != "paused (migrating)", "the source", timeout=5)
        assert beta.state("db1") == "paused (post-copy)"
        with pytest.raises(VirshError, match="cannot abort migration in post-copy"):
            beta.virsh("domjobabort", "db1")
        beta.virsh("migrate-setspeed", "db1", FLAT_OUT, "--postcopy")
        move.succeed()
        move.by_pageferry()
        client.await_writes()
    domain.audit()


def test_the_disk_is_copied_along(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)

    def to_new_disk(name):
        disk = cloud.storage / name
        subprocess.run(["qemu-img", "create", "-qf", "qcow2", disk, "32M"], check=True)
        shutil.chown(disk, domain.disk.stat().st_uid)
        return "--copy-storage-all", "--xml", domain.changed_xml({domain.disk: disk}), disk

    for source, destination in (hosts, hosts[::-1]):
        *flags, disk = to_new_disk(f"on-{destination.name}.qcow2")
        if destination is beta:
            move = moved(domain, source, destination, *flags)
        else:
            source.virsh("migrate-setmaxdowntime", "db1", 1)
            move = Move(
                domain, source, destination, "--postcopy", "--postcopy-after-precopy", *flags
            )
            move.succeed()
        move.by_pageferry()
        domain.disk.write_bytes(b"")
        domain.disk = disk
        reads = domain.audit()["disk_reads"]
        wait_until(lambda: domain.audit()["disk_reads"] > reads + 200, "reads of the new disk")


def test_qemus_own_migration_steps_in_and_the_log_says_why(cloud, hosts):
    alpha, beta = hosts
    private = LoadedDomain(cloud, "private", memory="private")
    alpha.virsh("create", private.xml())
    domain = booted(cloud)

    def went_natively(domain, source, destination, *flags):
        move = moved(domain, source, destination, *flags)
        assert all(migration.outcome != "completed" for migration in move.migrations(source))
        domain.audit()
        return move.why_native()

    private.await_boot(alpha)
    assert "shared" in went_natively(private, alpha, beta)
    beta.virsh("destroy", "private")
    assert went_natively(domain, alpha, beta, "--compressed")
    moved(domain, beta, alpha).by_pageferry()

    for host in hosts:
        host.allow_cleartext_fallback()
    beta.agent.kill()
    assert "agent" in went_natively(domain, alpha, beta)
    move = moved(domain, beta, alpha)
    assert "agent" in move.why_native()
    beta.agent.start()
    assert went_natively(domain, alpha, beta, "--compressed")

    # To a host without pageferry, and back from it.
    wrapper = domain.fields["emulator"]
    assert went_natively(domain, beta, alpha, "--xml", domain.changed_xml({wrapper: NATIVE}))
    went_natively(domain, alpha, beta, "--xml", domain.changed_xml({NATIVE: wrapper}))

    # A failure of QEMU's own migration leaves traces in the next stream that it writes.
    move = Move(domain, beta, alpha, "--compressed", *CRAWL)
    move.await_progress()
    alpha.kill_qemu("db1")
    move.fail()
    moved(domain, beta, alpha).by_pageferry()
    domain.audit()


def test_nobody_but_the_operator_can_make_memory_travel_in_the_clear(cloud, hosts, wiretap):
    alpha, beta = hosts
    domain = booted(cloud)
    with Client(cloud) as client:
        client.await_writes()

    def stays(reason, *flags):
        alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
        move = Move(domain, alpha, beta, *flags)
        move.process.wait()
        assert not wiretap.take_secrets()
        said = move.fail()
        assert reason in said and "allow-cleartext-fallback" in said
        assert alpha.state("db1").startswith("running")

    stays("would not take it", "--xml", domain.changed_xml({domain.fields["emulator"]: NATIVE}))
    beta.agent.kill()
    stays("Connection refused", "--p2p")
    beta.agent.start()
    alpha.block_port(alpha.agent.endpoint.urgent_port)
    alpha.block_port(alpha.agent.endpoint.bulk_port)
    stays("no agent on beta answered")
    stays("no agent on beta answered", "--p2p", "--postcopy")

    for host in hosts:
        host.set_up_migration_tls()
    assert moved(domain, alpha, beta, "--tls").why_native()
    moved(domain, beta, alpha, "--tls").by_pageferry()
    alpha.agent.kill()
    stays("pageferry-agent running?")

    alpha.allow_cleartext_fallback()
    assert moved(domain, alpha, beta).why_native()
    assert "a value in the guest's Redis" in wiretap.take_secrets()
    domain.audit()


@pytest.mark.skipif(suites.OWN.libvirt > 9, reason="this libvirt gives QEMU /dev/userfaultfd")
def test_a_fallback_that_qemu_cannot_make_with_postcopy_says_so(cloud, hosts):
    if Path("/proc/sys/vm/unprivileged_userfaultfd").read_text().strip() != "0":
        pytest.skip("QEMU's own postcopy works on this machine")
    alpha, beta = hosts
    domain = booted(cloud)
    alpha.allow_cleartext_fallback()
    for host in (beta, alpha):
        host.agent.kill()
        for flags in ((), ("--p2p",)):
            said = Move(domain, alpha, beta, "--postcopy", *flags).fail()
            assert "vm.unprivileged_userfaultfd" in said
        host.agent.start()
    domain.audit()


def test_it_boots_without_an_agent_and_is_saved_before_and_after_a_move(cloud, hosts):
    alpha, beta = hosts
    alpha.agent.kill()
    domain = booted(cloud)
    alpha.agent.start()

    def save_and_snapshot(host):
        image = cloud.storage / "saved"
        host.virsh("save", "db1", image)
        host.virsh("restore", image)
        host.virsh("snapshot-create-as", "db1", "before")
        host.virsh("snapshot-revert", "db1", "before")
        host.virsh("snapshot-delete", "db1", "before")
        domain.audit()

    save_and_snapshot(alpha)
    move = switched_over(domain, alpha, beta)
    move.succeed()
    move.by_pageferry()
    aborted(domain, beta, alpha)
    save_and_snapshot(beta)


def test_a_domain_can_be_saved_at_once_after_an_abort_that_its_agent_has_missed(cloud, hosts):
    """QEMU refuses that while our dirty log is on, and no agent is there to turn it off."""
    alpha, beta = hosts
    domain = booted(cloud, memory="small")
    move = Move(domain, alpha, beta, *CRAWL)
    move.await_progress()
    assert alpha.agent.status("db1").tracking == "log"
    alpha.agent.pause()
    alpha.virsh("domjobabort", "db1")
    assert "canceled by client" in move.fail()
    alpha.virsh("save", "db1", cloud.storage / "saved")
    alpha.agent.resume()
    alpha.virsh("restore", cloud.storage / "saved")
    domain.audit()


def test_discards_are_held_off_during_a_move_and_allowed_after_every_ending(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud, memory="small", mib=384)
    with Client(cloud):
        redis = cloud.connect(6379).makefile("rwb", buffering=0)

    def balloon_frees_memory(host, monitor):
        """The guest hands over pages that it has just used. QEMU answers each before the next."""

        def resize(mib):
            monitor.execute("balloon", {"value": mib * MiB})
            wait_until(
                lambda: monitor.execute("query-balloon")["actual"] == mib * MiB, "the balloon"
            )

        redis.write(b"SETRANGE big 16777216 x\r\n")
        redis.readline()
        before = host.allocated("db1")
        redis.write(b"DEL big\r\nMEMORY PURGE\r\n")
        redis.readline(), redis.readline()
        resize(384 - 32)
        freed = before - host.allocated("db1")
        resize(384)
        return freed > 0

    source = alpha, alpha.monitor("db1")
    assert balloon_frees_memory(*source)
    for end in (lambda: alpha.virsh("domjobabort", "db1"), lambda: beta.kill_qemu("db1")):
        move = Move(domain, alpha, beta, *CRAWL)
        move.await_progress()
        assert not balloon_frees_memory(*source)
        end()
        move.fail()
        assert balloon_frees_memory(*source)

    move = switched_over(domain, alpha, beta, "--postcopy-bandwidth", "1")
    wait_until(lambda: beta.state("db1") == "running (post-copy)", "postcopy")
    destination = beta, beta.monitor("db1")
    has_freed = balloon_frees_memory(*destination)
    assert beta.state("db1") == "running (post-copy)" and not has_freed
    alpha.virsh("migrate-setspeed", "db1", FLAT_OUT, "--postcopy")
    move.succeed()
    move.by_pageferry()
    assert balloon_frees_memory(*destination)
    domain.audit()


def test_a_domain_moves_whenever_it_is_paused(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)

    # As Nova's force-complete does it. libvirt runs such a domain at the destination.
    alpha.virsh("migrate-setmaxdowntime", "db1", 1)
    move = Move(domain, alpha, beta, *CRAWL)
    move.await_progress()
    alpha.virsh("suspend db1; migrate-setmaxdowntime db1 60000; migrate-setspeed db1 100000")
    move.succeed()
    move.by_pageferry()
    assert beta.state("db1").startswith("running")

    moved(domain, beta, alpha, "--suspend").by_pageferry()
    moved(domain, alpha, beta, "--p2p").by_pageferry()
    assert beta.state("db1").startswith("paused")
    monitor = beta.monitor("db1")
    capabilities = monitor.execute("query-migrate-capabilities")
    assert [each["capability"] for each in capabilities if each["state"]] == ["events"]
    beta.virsh("resume", "db1")
    domain.audit()


@pytest.mark.parametrize("how", ["suspend db1", "--suspend"])
def test_a_paused_domain_survives_the_death_of_the_destinations_libvirtd(cloud, hosts, how):
    alpha, beta = hosts
    domain = booted(cloud)
    flags = [how] if how.startswith("--") else []
    if not flags:
        alpha.virsh(how)
    move = held_at_the_offer(domain, alpha, beta, *flags)

    def resets():
        return sum("migrate-set-capabilities" in line for line in beta.dialogue())

    # It dies at its last step, or just after, while no handover can be quick.
    before = resets()
    alpha.agent.pause()
    beta.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: resets() > before, "libvirt to reset QEMU's settings")
    beta.kill_libvirtd()
    alpha.agent.resume()
    has_moved = move.process.wait() == 0
    beta.start_libvirtd()

    owner = beta if has_moved else alpha
    move.succeed() if has_moved else move.fail()
    assert (alpha.agent.wait("db1").outcome == "completed") == has_moved
    if owner.state("db1").startswith("paused"):
        owner.virsh("resume", "db1")
    domain.audit()


@pytest.mark.parametrize(
    "then", ["resume there", "destroy here", "resume here", "dump here", "both here"]
)
def test_a_paused_move_that_virsh_has_seen_succeed_is_not_undone_by_a_restart(cloud, hosts, then):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    alpha.kill_libvirtd()
    beta.signal_libvirtd(signal.SIGCONT)
    assert move.process.wait() == 0

    def resets():
        return sum("migrate-set-capabilities" in line for line in alpha.dialogue())

    # As natively, both copies stay paused until somebody chooses.
    before = resets()
    alpha.start_libvirtd()
    wait_until(lambda: resets() > before, "libvirt to reset QEMU's settings")
    alpha.virsh("qemu-monitor-command", "db1", "query-status")
    assert alpha.state("db1").startswith("paused") and beta.state("db1").startswith("paused")
    assert alpha.agent.status("db1").phase == "handover"

    owner, other = (alpha, beta) if then == "resume here" else (beta, alpha)
    if then == "dump here":
        with pytest.raises(VirshError):
            alpha.virsh("dump", "db1", "/tmp/db1.dump")
        assert alpha.agent.status("db1").phase == "handover"
    if then == "both here":
        # The agent finds the order to keep the VM only when its QEMU has gone.
        def conts():
            return sum('"cont"' in line for line in alpha.dialogue())

        before = conts()
        alpha.agent.pause()
        resume = subprocess.Popen(alpha.virsh_command("resume", "db1"))
        wait_until(lambda: conts() > before, "libvirt to resume the domain")
    if then in ("destroy here", "both here"):
        alpha.virsh("destroy", "db1")
    if then == "both here":
        assert resume.wait() != 0
        alpha.agent.resume()
    owner.virsh("resume", "db1")
    wait_until(lambda: not other.qemu("db1"), "the other copy to exit")
    domain.audit()


def test_the_source_of_a_move_that_virsh_has_seen_succeed_never_runs_by_itself(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    alpha.kill_libvirtd()
    beta.signal_libvirtd(signal.SIGCONT)
    assert move.process.wait() == 0

    # A hard reboot begins so, and would go on to start the domain there.
    beta.virsh("destroy", "db1")
    # A libvirtd that comes back may end this QEMU, so until then the agent keeps the memory.
    assert not alpha.agent.wait(
        "db1", lambda now: now.outcome or now.waiting_for.startswith("libvirt here")
    ).outcome
    alpha.start_libvirtd()
    assert alpha.agent.wait("db1").outcome == "failed"
    wait_until(lambda: "the domain stays here" in alpha.domain_log("db1"), "the move to end")
    assert '"running":false' in alpha.virsh("qemu-monitor-command", "db1", "query-status")
    alpha.virsh("resume", "db1")
    domain.audit()


def test_a_paused_domain_outlives_the_sources_agent_and_cannot_be_abandoned(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config={"migration.peer_timeout": "5s"})
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    alpha.agent.kill()
    wait_until(lambda: "out of reach" in beta.agent.status("db1").waiting_for, "the lanes to break")
    assert "only the VM's manager" in beta.agent.cli("abandon", "db1", "--yes").stderr

    # libvirt ends the source's QEMU, and that host never answers again.
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    with pytest.raises(VirshError, match="take-over"):
        beta.virsh("resume", "db1")
    take_over = "take-over", "db1", "--source-is-powered-off"
    wait_until(lambda: beta.agent.cli(*take_over).returncode == 0, "the take-over", every=0.2)
    beta.virsh("resume", "db1")
    domain.audit()


def test_a_little_chaos():
    only = "kill.*(libvirtd in handover|agents in resumed)"
    chaos.run(2, 1, only, "huge", native=False, keep_logs=None, is_patient=True)
