"""The packaged reboot agent, with real planners."""

import os
import subprocess

import pytest
from rig import wait_until
from rig.process import Process
from support import ROOT
from support.fleets import await_grant, give_back, patch, start_fleet, status

pytestmark = pytest.mark.heavy

# A throwaway copy of / with an empty /run, in which only the rig's folder is the machine's.
IN_OWN_ROOT = """set -e
rig=$1 checkout=$2 && shift 2
layer=$(mktemp -d -p "$rig") && mount -t tmpfs none "$layer"
mkdir "$layer/changes" "$layer/work" "$layer/root" && root=$layer/root
mount -t overlay -o "lowerdir=/,upperdir=$layer/changes,workdir=$layer/work" none "$root"
mount -t tmpfs none "$root/run" && mount -t proc none "$root/proc" && mount -R /dev "$root/dev"
mount --mkdir -B "$rig" "$root$rig" && mount --mkdir -B -o ro "$checkout" "$root$checkout"
exec chroot "$root" env -C "$PWD" "$@"
"""


def start_reboot_agent(rig, machine, boot, patch_command="touch patched"):
    """It runs in a folder that stands for the host's /run in that boot."""
    (run := rig.directory / f"run-of-{machine.name}-{boot}").mkdir(exist_ok=True)
    variables = dict(PAGEFERRY_LIBEXEC=rig.programs, RUNTIME_DIRECTORY=run, ASK_EVERY_S="1")
    variables |= dict(ASK_OPTIONS=f"--config {machine.host.config_file}")
    variables |= dict(PATCH_COMMAND=patch_command, REBOOT_COMMAND="touch reboots")
    # The shell's child has to end with it.
    command = ["unshare", "--mount", "--pid", "--fork", "--kill-child"]
    command += ["sh", "-c", IN_OWN_ROOT, "sh", rig.directory, ROOT]
    command += [ROOT / "packaging/systemd/reboot-agent.sh"]
    log = run.with_suffix(".log")
    return rig.adopt(Process(command, log, cwd=run, env=os.environ | variables)), run


def await_words(agent, words):
    wait_until(lambda: words in agent.log.read_text(), words, every=0.1)


def test_a_host_is_patched_and_rebooted_once_and_only_in_a_rollout(rig):
    plane, a, b = start_fleet(rig, {"a": ["db"], "b": []})
    (of_a, _), (of_b, _) = (start_reboot_agent(rig, it, 1, "false") for it in (a, b))
    for agent in (of_a, of_b):
        await_words(agent, "no rollout has given it a turn")
    assert {host["state"] for host in plane.hosts().values()} == {"STATE_READY"}
    of_a.kill()

    plane.ask("rollout", "start", "--detach")
    assert of_b.wait() == 1 and "stays out" in of_b.log.read_text()
    assert plane.hosts()["b"]["state"] == "STATE_REBOOTING"
    for machine in (b, a):
        agent, run = start_reboot_agent(rig, machine, 1)
        assert agent.wait() == 0
        assert (run / "patched").exists() and (run / "reboots").exists()
        assert not machine.vmms.needed()
        machine.reboot()
        agent, run = start_reboot_agent(rig, machine, 2)
        await_words(agent, "no rollout has given it a turn")
        assert not (run / "patched").exists()
    wait_until(lambda: status(plane)["rollout"]["state"] == "STATE_DONE", "the end", every=0.2)


def test_a_host_whose_grant_went_back_during_its_patch_is_not_rebooted(rig):
    plane, a, b = start_fleet(rig, {"a": [], "b": []})
    agent, run = start_reboot_agent(rig, a, 1, "until [ -e patched ]; do sleep 0.1; done")
    plane.ask("cordon", "b")
    plane.ask("rollout", "start", "--detach")
    await_words(agent, "patching it")

    plane.ask("rollout", "abort")
    give_back(a)
    wait_until(lambda: plane.hosts()["a"]["state"] == "STATE_READY", "a's return", every=0.1)
    a.vmms.boot("db", "16MiB")
    (run / "patched").touch()

    def has_asked_again():
        assert not (run / "reboots").exists()
        return "no rollout has given it a turn" in agent.log.read_text().partition("patching it")[2]

    wait_until(has_asked_again, "a refusal", every=0.1)

    plane.ask("uncordon", "b")
    plane.ask("rollout", "start", "--detach")
    patch(b)
    assert agent.wait() == 0 and (run / "reboots").exists()
    assert not a.vmms.needed()


def test_its_start_does_not_give_back_a_grant_that_somebody_else_holds(rig):
    plane, a = start_fleet(rig, {"a": []})
    await_grant(a)
    agent, _ = start_reboot_agent(rig, a, 1)
    await_words(agent, "no rollout has given it a turn")
    assert plane.hosts()["a"]["state"] == "STATE_REBOOTING"

    agent.kill()
    told = os.readlink(notice := f"{a.host.vmm_socket}.reboot")
    a.reboot()
    # A reboot agent may start before the agent has taken the last boot's notice down.
    wait_until(lambda: not os.path.islink(notice), "the notice to go", every=0.1)
    os.symlink(told, notice)
    start_reboot_agent(rig, a, 2)
    wait_until(lambda: plane.hosts()["a"]["state"] == "STATE_READY", "a's return", every=0.1)


def test_a_host_takes_no_grant_from_a_planner_of_another_cell(rig):
    _, a = start_fleet(rig, {"a": []})

    def ask(config_file):
        command = [rig.programs / "ask-planner", "--config", config_file, "steady-state"]
        return subprocess.run(command, capture_output=True, text=True)

    wait_until(lambda: ask(a.host.config_file).returncode == 0, "a planner", every=0.2)
    other = a.host.config_file.with_name("west.toml")
    other.write_text(a.host.config_file.read_text().replace('"east"', '"west"'))
    assert "no answer (SSL" in ask(other).stderr
