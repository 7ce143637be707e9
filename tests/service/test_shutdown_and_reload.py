"""A shutdown and a revocation under further faults. Each test passes without its trigger."""

import os
import shutil
import signal
import subprocess
import time

import pytest
from libvirt import EMULATOR, NATIVE, Cloud, LoadedDomain, Move
from rig import wait_until
from rig.host import write_toml
from support import ENDLESS, TAKEN, assert_moved, reload
from support.security.trust import revoke
from support.service.packaging import await_waiting, path_with, shut_down
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy


def test_a_shutdown_waits_for_postcopy_though_no_agent_can_start_for_a_while(rig, a, b):
    key, away, log = a.config["tls.key"], rig.directory / "away", rig.directory / "shutdown.log"
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        a.kill()
        key.rename(away)
        shutdown = shut_down(rig, a, agent=0)
        wait_until(
            lambda: log.read_text().count("cannot start") > 12 or not shutdown.alive, "13 starts"
        )
        away.rename(key)
        await_waiting(rig, shutdown)
        move.go_on()
        assert shutdown.wait() == 0
        assert b.wait(move.id).outcome == "completed"


def test_a_shutdown_waits_for_a_postcopy_that_only_a_stalled_vmm_knows_of(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        move.leaving.process.signal(signal.SIGSTOP)
        try:
            a.kill()
            shutil.rmtree(a.config["state_dir"])
            a.start()
            shutdown = shut_down(rig, a)
            # It is to do nothing for this long. A slow machine may need longer to show the bug.
            deadline = time.monotonic() + 20
            wait_until(lambda: not shutdown.alive or time.monotonic() > deadline, "the stall")
            assert shutdown.alive
        finally:
            move.leaving.process.signal(signal.SIGCONT)
        wait_until(a.migrations, "the VMM to bring the move")
        move.assert_moves()
        assert shutdown.wait() == 0


def shut_down_as_a_unit(rig, host):
    """Returns the script, and the folder that it has for /run."""
    (run := rig.directory / "run").mkdir()
    as_unit = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /run && exec "$@"', run]
    path_with(rig, **{"systemd-notify": 'echo "$*" >>/run/notified'})
    return shut_down(rig, host, wrapper=[*as_unit, "env", "NOTIFY_SOCKET=/run/notify"]), run


def await_rounds_without_an_agent(rig):
    log = rig.directory / "shutdown.log"
    wait_until(lambda: log.read_text().count("cannot reach") > 1, "two rounds")


@pytest.mark.parametrize("side, agent", [("a", "up"), ("a", "down"), ("b", "down")])
def test_no_timeout_runs_while_a_move_may_be_past_cancelling(rig, a, b, side, agent):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        host = getattr(move, side)
        if agent == "down":
            host.kill()
        shutdown, run = shut_down_as_a_unit(rig, host)
        await_waiting(rig, shutdown) if agent == "up" else await_rounds_without_an_agent(rig)
        assert (run / "notified").read_text().startswith("EXTEND_TIMEOUT_USEC=")
        for target in ("poweroff", "reboot"):
            (file,) = run.glob(f"systemd/system/{target}.target.d/*.conf")
            assert "JobTimeoutSec=infinity" in file.read_text()
        if agent == "down":
            host.start()
            await_waiting(rig, shutdown)
        move.assert_moves()
        assert shutdown.wait() == 0


@pytest.mark.parametrize("side", "ab")
def test_the_timeouts_stay_on_a_host_without_an_agent_whose_moves_have_ended(rig, a, b, side):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        move.assert_moves()
        host = getattr(move, side)
        assert host.stop() == 0
        _, run = shut_down_as_a_unit(rig, host)
        await_rounds_without_an_agent(rig)
        assert not list(run.iterdir())


def moving_by_itself(rig, emulator=NATIVE):
    """A domain that QEMU's own migration has begun to move, slowly."""
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = cloud.hosts("alpha", "beta")
    (domain := LoadedDomain(cloud, emulator=emulator, memory="private")).boot(alpha)
    slowly = "--p2p --postcopy --bandwidth 1 --postcopy-bandwidth 1".split()
    (move := Move(domain, alpha, beta, *slowly)).await_progress()
    return move


def shut_libvirts_host_down(rig, host):
    return shut_down(rig, host.agent, wrapper=[*host.among_processes, "--mount", "--net"])


def test_a_shutdown_waits_for_qemus_own_postcopy_at_either_end(rig):
    move = moving_by_itself(rig)
    alpha, beta = hosts = move.source, move.destination
    alpha.virsh("migrate-postcopy", "db1")
    for host in hosts:
        wait_until(lambda: "post-copy" in (host.state("db1") or ""), "postcopy", every=0.2)
    shutdowns = []
    for host in hosts:
        (rig.directory / "shutdown.log").unlink(missing_ok=True)
        shutdowns.append(shut_libvirts_host_down(rig, host))
        await_waiting(rig, shutdowns[-1])
    alpha.virsh("migrate-setspeed", "db1", "10000", "--postcopy")
    assert [shutdown.wait() for shutdown in shutdowns] == [0, 0]
    assert move.process.wait() == 0 and beta.state("db1").startswith("running")


def test_and_as_patiently_once_that_is_cut_since_it_can_be_resumed(rig):
    alpha = moving_by_itself(rig).source
    alpha.virsh("migrate-postcopy", "db1")
    wait_until(lambda: "post-copy" in alpha.state("db1"), "postcopy", every=0.2)
    alpha.virsh("domjobabort", "--postcopy", "db1")
    wait_until(lambda: "post-copy failed" in alpha.state("db1"), "the cut", every=0.2)
    shut_libvirts_host_down(rig, alpha)
    log = rig.directory / "shutdown.log"
    wait_until(lambda: "move of db1" in log.read_text(), "its look at the domain")
    assert "is in POSTCOPY" in log.read_text()


def test_a_shutdown_cancels_qemus_own_precopy_at_its_source(rig):
    move = moving_by_itself(rig)
    assert shut_libvirts_host_down(rig, move.source).wait() == 0
    assert not move.source.job("db1")["Job type"]
    assert move.process.wait() != 0 and move.source.state("db1").startswith("running")


@pytest.mark.parametrize("emulator", [NATIVE, EMULATOR], ids=["stock", "adopted"])
def test_qemus_own_precopy_gets_no_postcopy_on_a_host_whose_shutdown_has_gone_on(rig, emulator):
    move = moving_by_itself(rig, emulator)
    assert shut_libvirts_host_down(rig, move.destination).wait() == 0
    order = subprocess.run(move.source.virsh_command("migrate-postcopy", "db1"))
    assert order.returncode != 0
    assert move.process.wait() != 0 and move.source.state("db1").startswith("running")


def test_a_shutdown_finds_the_agent_however_its_socket_is_written(rig, a, b):
    a.config['local."api_socket"'] = a.config.pop("local.api_socket")
    a.stop()
    a.start()
    log = rig.directory / "shutdown.log"
    shutdown = shut_down(rig, a)
    wait_until(lambda: "cannot reach" in log.read_text() or not shutdown.alive, "its first call")
    assert "cannot reach" not in log.read_text()
    assert shutdown.wait() == 0


@pytest.mark.parametrize("form", ['"\\u002f{}"', "'''/{}'''"], ids=["escape", "triple quotes"])
def test_and_cancels_its_move_though_another_key_is_wrong_by_now(rig, a, b, form):
    with Staged(rig, a, b, passes=1_000_000) as move:
        move.reach("precopy").go_on()
        api, vmm = (form.format(str(path)[1:]) for path in (a.api_socket, a.vmm_socket))
        a.config_file.write_text(f"[local]\napi_socket = {api}\nvmm_socket = {vmm}\nslip = 1\n")
        log = rig.directory / "shutdown.log"
        # A script that misread the file would turn to the default sockets.
        without_run = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            'mount -t tmpfs none /run && exec "$@"',
            "-",
        ]
        shutdown = shut_down(rig, a, wrapper=without_run)
        wait_until(lambda: "cannot reach" in log.read_text() or not shutdown.alive, "its calls")
        assert "cannot reach" not in log.read_text() and shutdown.wait() == 0
        assert os.path.islink(f"{a.vmm_socket}.shutdown")
        move.assert_stays("cancelled")


def test_a_revocation_spares_the_moves_that_a_host_makes_with_its_new_certificate(rig):
    rig.config["link.silence"] = "1min"  # A lane that broke could not come back.
    a, b = rig.host("a"), rig.host("b")
    folder, vm = a.config["tls.ca"].parent, rig.vm(SMALL)
    with Staged(rig, a, b) as earlier:
        earlier.reach("postcopy")
        crl = revoke(a, "b", folder)
        for file in ("b.crt", "b.key"):
            (folder / file).unlink()
        rig.certificate("b")
        assert reload(b)["event"] == TAKEN

        leaving, arriving = vm.boot(a), vm.expect(b)
        a.migrate(vm.name, b, precopy_passes=ENDLESS * 1000)
        a.wait(vm.name, lambda migration: migration.passes > 0)
        write_toml(a.config_file, a.config | {"tls.crl": crl})
        assert reload(a)["event"] == TAKEN
        assert a.status(vm.name).reason == ""
        a.switch_over(vm.name)
        assert_moved(vm, a, b, leaving, arriving)
