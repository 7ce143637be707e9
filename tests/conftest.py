"""Fixtures: a rig with two hosts `a` and `b`, whose logs are shown when a test fails."""

import json
import os
import re
import subprocess

import pytest
import suites
from checks import machine
from database import why_no_kvm
from qemu import versions
from rig import PROGRAMS, Rig

pytest.register_assert_rewrite("support")

from support.relay import Relay  # noqa: E402
from support.released import programs, released, wire_9_programs  # noqa: E402, F401 (fixtures)

# Tests share the machine and may run under a sanitizer, so nothing here depends on being quick.
PATIENT_AGENT = {
    "threads.realtime": False,
    "link.silence": "5s",
    "migration.peer_timeout": "60s",
    "migration.pause_timeout": "60s",
}

# No machine can run these. Any other skip says that this one lacks something.
EXPECTED_SKIPS = ("a sanitizer ", "QEMU 10 gives shared anonymous memory a memfd")
if suites.OWN.number == 13:  # These need QEMU 7.2 or libvirt 9.
    EXPECTED_SKIPS += (
        "this QEMU starts no such domain",
        "this libvirt gives QEMU /dev/userfaultfd",
        "got empty parameter set ['before', 'qemu']",
    )


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    if not os.environ.get("NO_SKIPS") or not report.skipped or hasattr(report, "wasxfail"):
        return
    reason = report.longrepr[2].removeprefix("Skipped: ")
    if not reason.startswith(EXPECTED_SKIPS):
        report.outcome, report.longrepr = "failed", f"NO_SKIPS is set, but {reason}"


def pytest_addoption(parser):
    parser.addoption("--seed", type=int, default=1, help="for tests that draw what they do [1]")
    parser.addoption("--times", type=int, default=1, help="run each test so often [1]")


@pytest.hookimpl(trylast=True)
def pytest_generate_tests(metafunc):
    if (times := metafunc.config.getoption("--times")) > 1:
        metafunc.fixturenames.append("repetition")
        metafunc.parametrize("repetition", range(times))


@pytest.fixture
def seed(request):
    """Fixed, unless ./dev soak gives a fresh one."""
    return request.config.getoption("--seed")


@pytest.fixture
def rig():
    with Rig(config=dict(PATIENT_AGENT)) as rig:
        yield rig
        # An orderly exit is what lets LeakSanitizer speak.
        running = [host for host in rig.hosts if host.process and host.process.alive]
        try:
            exit_codes = [host.stop() for host in running]
        finally:
            logs = "".join(
                f"--- {log.name}\n{log.read_text(errors='replace')}" for log in rig.logs()
            )
            print(logs)
        assert not re.search(r"Sanitizer|runtime error:", logs)
        assert not any(exit_codes)


@pytest.fixture
def a(rig):
    return rig.host("a")


@pytest.fixture
def b(rig):
    return rig.host("b")


@pytest.fixture
def relay(a, b):
    relay = Relay(a, b)
    yield relay
    relay.close()


@pytest.fixture(params=versions.VERSIONS, ids="qemu{}".format)
def qemu(request, rig):
    """The command for each version of QEMU in turn."""
    try:
        return versions.program(request.param, rig.programs)
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))


@pytest.fixture
def simulate(tmp_path):
    """Plays a scenario of these VMs on virtual time, and returns their reports."""

    def play(*vms, **scenario):
        file = tmp_path / "scenario.json"
        file.write_text(json.dumps(dict(vms=vms, **scenario)))
        command = [PROGRAMS / "pageferry-sim", "--scenario", file, "--seed", "1"]
        report = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
        assert all(vm["outcome"] == "completed" for vm in report["vms"])
        return report["vms"]

    return play


@pytest.fixture
def realtime_cores():
    """For a test that pins realtime threads. Under ./dev test, no other test does so on these."""
    return machine.realtime_cores()


@pytest.fixture
def kvm():
    if reason := why_no_kvm():
        pytest.skip(reason)


@pytest.fixture
def disk(rig):
    """QEMU's options for a disk that can hold snapshots."""
    file = rig.directory / "disk.qcow2"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", file, "1M"], check=True)
    return ["-drive", f"file={file},if=virtio"]


@pytest.fixture
def seven_lanes(rig):
    """For tests that pose as an urgent lane, of which the default leaves none free."""
    rig.config |= {"link.urgent_lanes": 4, "link.bulk_lanes": 3}


@pytest.fixture
def posing_as_a_peer(rig, seven_lanes, monkeypatch):
    """Lanes that a test opens need no heartbeats, and freed memory is not kept for a sanitizer."""
    rig.config["link.silence"] = "1min"
    monkeypatch.setenv("ASAN_OPTIONS", "quarantine_size_mb=4", prepend=":")


@pytest.fixture
def grpc_over_tls(monkeypatch, tmp_path):
    """ThreadSanitizer cannot see how Debian's gRPC orders its TLS, or hands a new stream to
    another thread. Other tests go without these, so the lanes' own use of OpenSSL is checked."""
    unseen = ["libssl.so", "libcrypto.so", "libcpp-httplib.so"]
    unseen += ["grpc::internal::CallbackBidiHandler", "PlannerCall::PlannerCall"]
    unseen += ["grpc::Server::CallbackRequest", "grpc::internal::CallOpClientRecvStatus"]
    file = tmp_path / "suppressions"
    file.write_text("".join(f"race:{place}\n" for place in unseen))
    monkeypatch.setenv("TSAN_OPTIONS", f"suppressions={file} history_size=7", prepend=" ")
