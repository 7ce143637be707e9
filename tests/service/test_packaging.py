"""The packages' scripts, on real agents. `./dev package --try` runs them under systemd."""

import shutil
import subprocess

import pytest
from rig import wait_until
from rig.host import write_toml
from rig.process import PATIENCE_S
from support.fleets import start_fleet
from support.service.packaging import PACKAGING, await_waiting, path_with, shut_down
from support.staging import SMALL, Staged

FLEET = {"fleet.planners": ["127.0.0.1"], "fleet.cell": "east", "fleet.rack": "r1"}


@pytest.mark.parametrize("side", "ab")
def test_a_shutdown_waits_for_postcopy(rig, a, b, side):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        shutdown = shut_down(rig, getattr(move, side))
        await_waiting(rig, shutdown)
        move.assert_moves()
        assert shutdown.wait() == 0


def test_a_shutdown_runs_an_agent_if_there_is_none(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        a.kill()
        shutdown = shut_down(rig, a, agent=0)
        await_waiting(rig, shutdown)
        move.go_on()
        assert shutdown.wait() == 0
        assert b.wait(move.id).outcome == "completed"


@pytest.mark.parametrize("side", "ab")
def test_a_shutdown_cancels_precopy(rig, a, b, side):
    with Staged(rig, a, b, passes=1_000_000) as move:
        move.reach("precopy").go_on()
        assert shut_down(rig, getattr(move, side)).wait() == 0
        move.assert_stays("cancelled")


@pytest.mark.parametrize("side", "ab")
def test_no_move_begins_on_a_host_that_is_shutting_down(rig, a, b, side):
    host, vm = dict(a=a, b=b)[side], rig.vm(SMALL)
    vm.boot(a), vm.expect(b)

    def migrate():
        return a.cli("migrate", vm.name, *b.endpoint.cli_flags())

    assert shut_down(rig, host).wait() == 0
    refused = migrate()
    assert refused.returncode != 0 and "is shutting down" in refused.stdout + refused.stderr

    assert shut_down(rig, host, state="starting").wait() == 0  # As after a soft reboot.
    assert migrate().returncode == 0


def test_a_drain_sends_no_vm_to_a_host_that_is_shutting_down(rig, grpc_over_tls):
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    plane.ask("cordon", "c")
    assert shut_down(rig, b.host).wait() == 0
    plane.ask("drain", "a", "--detach")
    (move, *_) = wait_until(lambda: [m for m in a.host.migrations() if m.outcome], "a move's end")
    assert move.outcome == "failed" and "is shutting down" in move.reason
    plane.ask("uncordon", "c")
    wait_until(lambda: plane.hosts()["a"]["state"] == "STATE_DRAINED", "a drain", every=0.2)
    assert c.vmms.needed()


def test_stopping_that_unit_without_a_shutdown_leaves_moves_alone(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        assert shut_down(rig, a, state="running").wait() == 0
        move.assert_moves()


def test_a_shutdown_waits_before_domains_or_polkit_are_stopped_also_without_libvirt_guests(rig):
    """A domain's scope is stopped after libvirt's target, but only if that has been started."""
    unit, target = "pageferry-shutdown.service", "virt-guest-shutdown.target"
    rig.directory.chmod(0o755)
    shutil.copy(PACKAGING / "systemd" / unit, rig.directory)
    (rig.directory / target).write_text("[Unit]\n")
    systemd = "/usr/bin/setpriv", "--reuid=nobody", "/lib/systemd/systemd"
    plan = subprocess.check_output(
        [*systemd, "--test", "--system", f"--unit={unit}"],
        env={"SYSTEMD_UNIT_PATH": f"{rig.directory}:"},
        text=True,
    )
    ours = plan.partition(f" Unit {unit}:")[2].partition(" Unit ")[0]
    assert f"Action: {target} -> start" in plan
    assert f"After: {target} " in ours and "After: polkit.service " in ours


def test_systemd_never_gives_up_on_a_daemon_or_on_a_vm_that_is_to_arrive():
    for unit in ("agent", "planner", "incoming@"):
        text = (PACKAGING / f"systemd/pageferry-{unit}.service").read_text()
        assert "\nStartLimitIntervalSec=0" in text and "RestartPreventExitStatus" not in text


def test_a_package_with_other_ledgers_is_not_installed_during_a_migration(rig, a, b):
    script = (PACKAGING / "debian/pageferry-agent.preinst").read_text()

    def installs(*wrapper):
        command = [*wrapper, "env", path_with(rig), f"PAGEFERRY_SOCKET={a.api_socket}", "sh", "-c"]
        command += [script.replace("#LEDGER#", "ledger 0"), "preinst", "upgrade"]
        return subprocess.run(command, timeout=PATIENCE_S).returncode == 0

    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        assert not installs()
        a.kill()
        assert not installs()
        assert installs("unshare", "--pid", "--fork", "--mount-proc")  # It sees no VMM there.
        a.start()
        move.assert_moves()
    wait_until(installs, "the package to be installed")


@pytest.mark.parametrize(
    "edit",
    [
        {"threads.cpus": "900-903"},
        FLEET | {"fleet.planners": ["127.0.0.1:74300"]},
        FLEET | {"fleet.boot_id_file": "/no/such/file"},
        {"link.listen": "192.0.2.77"},
        {"local.api_socket": "/run/" + "x" * 120},
        {"local.vmm_socket": "/dev/null"},
        {"local.vmm_socket": "/dev/null/vmm.sock"},
    ],
    ids="cpus planner boot_id listen long_path no_socket no_directory".split(),
)
def test_the_check_of_a_configuration_fails_if_a_start_would(a, edit):
    def passes(changes):
        write_toml(a.config_file, a.config | changes)
        return (
            subprocess.run([a.agent, "--config", a.config_file, "--check-config"]).returncode == 0
        )

    assert passes(FLEET)
    assert not passes(edit)
