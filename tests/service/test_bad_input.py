"""Each mistake gets one clear error, and the VM keeps running on the source."""

import json
import re
import sys

import pytest
from rig import Endpoint, RigError, wait_until
from support import ENDLESS, ROOT, assert_moved, assert_runs_on, need_hugetlb, spec

USAGE, NOT_FOUND, REFUSED, MIGRATION_FAILED = 2, 4, 5, 10
OLD_KERNEL = [sys.executable, ROOT / "tests/support/old_kernel.py"]


@pytest.fixture
def vm(rig):
    return rig.vm(spec(), name="db")


def assert_error(host, to, exit_code, words, vm="db"):
    """Migrating ends with that exit code, and a message that matches `words`."""
    result = host.cli("--json", "migrate", vm, *to.endpoint.cli_flags())
    answer = json.loads(result.stdout.splitlines()[-1])
    assert result.returncode == exit_code, result.stdout.splitlines()[-1]
    assert re.search(words, answer.get("error") or answer["reason"]), result.stdout.splitlines()[-1]


def assert_untouched(guest):
    assert_runs_on(guest)  # Its answers come after all that it had said before.
    assert not guest.events("paused")


def test_an_unknown_vm(a, b, vm):
    guest = vm.boot(a)
    assert_error(a, b, NOT_FOUND, "nobody.*list --vms", vm="nobody")
    assert_untouched(guest)


def test_an_unknown_migration(a):
    assert [a.cli(verb, "nobody").returncode for verb in ("status", "cancel")] == [NOT_FOUND] * 2


def test_a_destination_that_is_no_address(a, vm):
    guest = vm.boot(a)
    assert a.cli("migrate", "db", "--to", "host:99999").returncode == USAGE
    assert_untouched(guest)


def test_an_unreachable_peer(rig, vm):
    a, absent = rig.host("a", {"migration.peer_timeout": "300ms"}), rig.host("b", start=False)
    guest = vm.boot(a)
    assert_error(a, absent, MIGRATION_FAILED, "agent on b.*refused.*check that its agent runs")
    assert_untouched(guest)


def test_a_destination_with_a_certificate_for_another_name(a, b, vm):
    guest, _ = vm.boot(a), vm.expect(b)
    assert_error(a, Endpoint("c", b.endpoint.address), MIGRATION_FAILED, "certificate")
    assert_untouched(guest)


@pytest.mark.parametrize("impostor", ["a", "b"])
def test_a_host_with_a_certificate_of_another_authority(rig, vm, impostor):
    forged = rig.certificate(impostor, authority="another-ca")
    # The impostor trusts both authorities, so it is the honest host that has to object.
    authorities = rig.certificate(impostor)["tls.ca"].read_text() + forged["tls.ca"].read_text()
    forged["tls.ca"] = rig.directory / "both.crt"
    forged["tls.ca"].write_text(authorities)
    a, b = (rig.host(name, forged if name == impostor else {}) for name in "ab")
    guest, _ = vm.boot(a), vm.expect(b)
    assert_error(a, b, MIGRATION_FAILED, "certificate")
    assert b.migrations() == []
    assert_untouched(guest)


@pytest.mark.parametrize("plain", ["a", "b"])
def test_a_peer_without_tls(rig, vm, plain):
    a, b = (rig.host(name, {"migration.peer_timeout": "2s"}, tls=name != plain) for name in "ab")
    guest, _ = vm.boot(a), vm.expect(b)
    assert_error(a, b, MIGRATION_FAILED, "(?i)TLS")
    assert b.migrations() == []
    assert_untouched(guest)


def test_no_vmm_waits_at_the_destination(a, b, vm):
    guest = vm.boot(a)
    assert_error(a, b, MIGRATION_FAILED, "VMM.*launcher")
    assert_untouched(guest)


def test_a_launcher_that_fails(rig, a, vm):
    b = rig.host("b", {"launcher.command": ["sh", "-c", "exit 7"]})
    guest = vm.boot(a)
    assert_error(a, b, MIGRATION_FAILED, "launcher.*status 7")
    assert_untouched(guest)


def test_a_launcher_that_boots_the_vm_anew_is_refused(rig, a, vm):
    command = ["env", "-u", "PAGEFERRY_REGIONS", *rig.vm(spec(), name=vm.name).command]
    b = rig.host("b", {"launcher.command": command})
    guest = vm.boot(a)
    assert_error(a, b, MIGRATION_FAILED, "launcher")
    wait_until(lambda: "is on its way here" in b.log.read_text(), "the refusal")
    assert_untouched(guest)


@pytest.mark.parametrize(
    "other, words", [(spec("32MiB"), "32.0 MiB"), (spec("64MiB", "4KiB"), "4.00 KiB")]
)
def test_mismatched_sizes(rig, a, b, vm, other, words):
    need_hugetlb(vm)
    guest, _ = vm.boot(a), rig.vm(other, name="db").expect(b)
    assert_error(a, b, MIGRATION_FAILED, f"64.0 MiB on 2.00 MiB pages, but .*{words}")
    assert_untouched(guest)


def test_too_few_huge_pages(rig, a, b, vm):
    need_hugetlb(vm)
    # The pool is the whole machine's, so the destination gets a small hugetlbfs of its own.
    mount = 'mount -t hugetlbfs -o pagesize=2M,size=8M none "$0" && exec "$@"'
    (small := rig.directory / "hugetlbfs").mkdir()
    b.wrapper = ["unshare", "--mount", "sh", "-c", mount, small]
    guest, _ = vm.boot(a), vm.expect(b, "--memory-dir", small)
    assert_error(a, b, MIGRATION_FAILED, "too few huge pages.*its hugetlbfs is full at 8.00 MiB")
    assert_untouched(guest)


def test_a_second_migration_of_the_same_vm(a, b, vm):
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate("db", b, ENDLESS)
    assert_error(a, b, REFUSED, "already being migrated")
    assert_untouched(leaving)
    a.switch_over("db")
    assert_moved(vm, a, b, leaving, arriving)


@pytest.mark.parametrize(
    "key, value",
    [("link.sped", "25Gbit"), ("link.rate", "fast"), ("link.bulk_lanes", 0), ("tls.key", "/none")],
)
def test_a_bad_configuration(rig, key, value):
    host = rig.host("a", {key: value}, start=False)
    host.spawn()
    assert host.process.wait() != 0
    (line,) = host.log.read_text().splitlines()
    assert (value if key == "tls.key" else key) in json.loads(line)["error"]


def test_an_old_kernel(rig, a, vm):
    old = rig.host("old", start=False)
    old.wrapper = a.wrapper = OLD_KERNEL
    with pytest.raises(RigError, match="Linux 6.7"):
        old.start()
    with pytest.raises(RigError, match="Linux 6.7"):
        vm.boot(a)
    check = old.cli("check", "--config", old.config_file)
    assert check.returncode == 1
    assert "Linux 6.7" in check.stdout


def test_check_finds_no_problem_on_a_good_host(a, vm):
    assert a.cli("check", "--config", a.config_file).returncode == 0
