"""`pageferry check` calls no host ready that could not move a VM, whatever the files alone say."""

import json
import resource
import shutil
import signal
import socket

import pytest
from rig import PROGRAMS, wait_until
from rig.certificates import Authority
from rig.host import write_toml
from support.staging import SMALL

unsanitized = pytest.mark.skipif(
    PROGRAMS.parent.name != "release", reason="a sanitizer needs descriptors, and its own user"
)


def findings(host, level="problem"):
    done = host.cli("check", "--json", "--config", host.config_file)
    checks = json.loads(done.stdout)["checks"]
    assert done.returncode == any(check["level"] == "problem" for check in checks)
    return {check["name"]: check["detail"] for check in checks if check["level"] == level}


@pytest.mark.parametrize(
    "settings, name",
    [
        ({"launcher.command": ["sh", "-c", "true"]}, None),
        ({"launcher.command": ["no-such-program"]}, "launcher"),
        ({"launcher.command": ["/etc/passwd"]}, "launcher"),
        ({"libvirt.migrate_command": ["/no/such/program"]}, "migrate_command"),
        ({"migration.sources": []}, "migration.sources"),
        ({"state_dir": "/proc/pageferry"}, "state_dir"),
    ],
)
def test_a_setting_that_lets_the_agent_start_and_fails_it_later(rig, settings, name):
    assert list(findings(rig.host("a", settings))) == [name] * bool(name)


def with_a_failed_launch(rig, a, launcher, timeout):
    (script := rig.directory / "launcher").write_text(launcher)
    b = rig.host("b", {"launcher.command": ["sh", str(script)], "launcher.timeout": timeout})
    (vm := rig.vm(SMALL)).boot(a)
    assert "last launch" not in findings(b, "warning")
    assert a.wait(a.migrate(vm.name, b).id).outcome == "failed"
    assert b.cli("check", "--config", b.config_file).stdout.endswith("its launcher has failed.\n")
    return b, vm, script


def test_a_launcher_that_has_brought_no_vmm(rig, a):
    b, *_ = with_a_failed_launch(rig, a, "exit 0", "1s")
    assert "in time" in findings(b, "warning")["last launch"]


def test_a_launcher_that_has_failed(rig, a):
    b, vm, script = with_a_failed_launch(rig, a, "exit 3", "2min")
    assert "status 3" in findings(b, "warning")["last launch"]

    script.write_text(f"touch {(launched := rig.directory / 'launched')}")
    wait_until(lambda: a.vms()[vm.name].state == "running", "the VM to be free")
    id = a.migrate(vm.name, b).id
    wait_until(launched.exists, "the launch")
    vm.expect(b)
    assert a.wait(id).outcome == "completed"
    assert "last launch" not in findings(b, "warning")


def test_a_launcher_that_has_yet_to_fail(rig):
    """To try a launcher would start a VMM, so `check` says that it has not."""
    host = rig.host("a", {"launcher.command": ["false"]})
    said = host.cli("check", "--config", host.config_file).stdout
    assert "is ready" not in said and "Only a move tries the launcher" in said


def test_settings_that_the_agent_has_yet_to_take_up(a):
    a.config_file.write_text(a.config_file.read_text() + "# A comment changes nothing.\n")
    assert not findings(a)
    a.config["migration.sources"] = ["b"]
    write_toml(a.config_file, a.config)
    assert "migration.sources" in findings(a)["in force"]
    a.stop(), a.start()
    assert not findings(a)


def test_certificates_that_the_agent_has_yet_to_take_up(rig, a):
    for key, file in Authority(rig.programs, rig.directory / "new").issue("host", "a").items():
        shutil.copy(file, a.config[key])
    assert "other certificates" in findings(a)["in force"]
    a.process.signal(signal.SIGHUP)
    wait_until(lambda: not findings(a), "the reload")


def test_an_agent_that_runs_without_its_certificates(rig):
    host = rig.host("a", start=False)
    host.tls = False
    host.start()
    assert "without TLS" in findings(host)["in force"]


def test_a_certificate_that_is_not_a_hosts(rig):
    host = rig.host("a", start=False)
    host.config |= Authority(rig.programs, rig.directory / "new").issue("operator", "alice")
    write_toml(host.config_file, host.config)
    assert "not a host's" in findings(host)["certificates"]


def test_a_socket_that_vmms_cannot_find(a):
    a.vmm_socket.unlink()
    assert "nobody listens" in findings(a)["VMMs' socket"]


@unsanitized
def test_a_socket_in_a_directory_that_is_closed_to_the_vmms(rig):
    (closed := rig.directory / "closed").mkdir(0o700)
    host = rig.host("a", {"local.vmm_socket": closed / "vmm.sock", "local.vmm_users": [61002]})
    assert "as the user 61002" in findings(host)["VMMs' socket"]


@unsanitized
def test_an_agent_with_too_few_descriptors_for_any_move(a):
    resource.prlimit(a.process.pid, resource.RLIMIT_NOFILE, (128, 128))
    assert "RLIMIT_NOFILE" in findings(a)["limits"]


def test_a_port_for_metrics_that_another_has_taken(rig):
    with socket.create_server(("127.0.0.1", 0)) as other:
        host = rig.host("a", {"metrics.listen": f"127.0.0.1:{other.getsockname()[1]}"})
    assert "not served" in findings(host, "warning")["metrics"]


def test_a_libvirtd_that_the_agent_cannot_call(rig):
    (run_dir := rig.directory / "libvirt/qemu").mkdir(parents=True)
    host = rig.host("a", {"libvirt.run_dir": run_dir})
    assert "libvirt-sock-ro" in findings(host, "warning")["libvirtd"]


def test_a_host_that_has_never_reached_its_planner(rig, grpc_over_tls):
    fleet = {"fleet.planners": ["127.0.0.1:1"], "fleet.cell": "east", "fleet.rack": "r1"}
    host = rig.host("a", fleet)
    assert host.cli("check", "--config", host.config_file).stdout.endswith("no VMs for now.\n")
