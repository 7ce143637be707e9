"""Configurations, certificates and etcd as sites have them: each works, or names its true fault."""

import re
import subprocess

import pytest
from fleet import control_plane
from rig import wait_until
from rig.host import write_toml
from support import ROOT
from support.fleets import CELL, start_fleet

DOCS = ROOT / "docs"
SAMPLES = {
    f"{page.stem}-{number}": sample
    for page in sorted(DOCS.glob("*.md"))
    for number, sample in enumerate(re.findall(r"```toml\n(.*?)```", page.read_text(), re.S))
}
FLEET = {"fleet.planners": ["127.0.0.2"], "fleet.cell": "east", "fleet.rack": "r1"}
SLIPS = {
    "two_sources": {"migration.sources": ["host-a, host-b"]},
    "network": {"migration.sources": ["127.0.0.0/24"]},
    "empty_source": {"migration.sources": [""]},
    "capitals": {"link.congestion_control": ["BBR"]},
    "two_algorithms": {"link.congestion_control": ["bbr cubic"]},
    "two_planners": FLEET | {"fleet.planners": ["127.0.0.2,127.0.0.3"]},
    "prefix": FLEET | {"fleet.address": "127.0.1.7/24"},
    "port": FLEET | {"fleet.address": "127.0.1.7:7420"},
    "url": {"metrics.listen": "http://127.0.0.1:7422"},
}
AUTHORITY = ["basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign,cRLSign"]


def run(*command):
    return subprocess.run(command, capture_output=True, text=True)


def check_agent(rig, config):
    host = rig.host("a", config, start=False)
    write_toml(host.config_file, host.config)
    return run(host.agent, "--config", host.config_file, "--check-config")


def issue(folder, name, issuer, *extensions):
    command = "openssl req -x509 -config /dev/null -nodes -days 30 -newkey ec".split()
    command += ["-pkeyopt", "ec_paramgen_curve:P-256", "-subj", f"/CN={name}"]
    command += ["-keyout", f"{name}.key", "-out", f"{name}.crt"]
    command += ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
    command += [word for extension in extensions for word in ("-addext", extension)]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)


@pytest.mark.parametrize("name", SAMPLES)
def test_every_sample_is_read_as_far_as_its_certificates(rig, name):
    file, sample = rig.directory / "sample.toml", SAMPLES[name]
    file.write_text(sample.replace("/etc/pageferry", str(rig.directory / "missing")))
    if "operator" in sample:
        command = [rig.programs / "pageferry", "hosts", "--fleet", file]
    else:
        program = "pageferry-planner" if "[etcd]" in sample else "pageferry-agent"
        command = [rig.programs / program, "--config", file, "--check-config"]
    complaint = run("unshare", "--net", *command).stderr
    assert "ca.crt" in complaint and "sample.toml" not in complaint


@pytest.mark.parametrize("slip", SLIPS)
def test_a_value_that_can_never_work_is_named(rig, slip):
    check = check_agent(rig, SLIPS[slip])
    (key,) = (key for key, value in SLIPS[slip].items() if FLEET.get(key) != value)
    assert check.returncode == 2 and f": {key}: " in check.stderr


def test_patterns_and_ipv6_are_no_slips(rig):
    sources = ["*.east.example.com", "host-[a-c]", "fd09::*", "127.0.0.?"]
    config = FLEET | {"migration.sources": sources, "fleet.address": "::1"}
    check = check_agent(rig, config | {"fleet.planners": ["[::1]:7430", "::1"]})
    assert check.returncode == 0, check.stderr


@pytest.mark.parametrize(
    "names, trusted, chain, advice",
    [
        ("DNS:a", "top", ["host", "issuing"], ""),
        ("DNS:a,DNS:*.example.test", "top", ["host", "issuing", "top"], ""),
        ("DNS:*.example.test", "top", ["host", "issuing"], "wildcard"),
        ("DNS:a", "issuing", ["host"], "must also have the root"),
        ("DNS:a", "top", ["issuing", "host"], "must come first"),
    ],
    ids=["chain", "wildcard_second", "wildcard", "no_root", "reversed"],
)
def test_a_sites_certificate_works_or_gets_advice_that_fits(rig, names, trusted, chain, advice):
    folder = rig.directory
    issue(folder, "top", None, *AUTHORITY)
    issue(folder, "issuing", "top", *AUTHORITY)
    issue(folder, "host", "issuing", f"subjectAltName={names}")
    (folder / "chain.pem").write_text("".join((folder / f"{n}.crt").read_text() for n in chain))
    files = {"ca": f"{trusted}.crt", "certificate": "chain.pem", "key": "host.key"}
    check = check_agent(rig, {f"tls.{key}": folder / file for key, file in files.items()})
    assert check.returncode == (2 if advice else 0) and advice in check.stderr, check.stderr


@pytest.fixture
def etcd_flags(monkeypatch, grpc_over_tls):
    flags, start = [], control_plane.Process

    def start_with_flags(command, log):
        return start([*command, *(flags if "etcd" in command else [])], log)

    monkeypatch.setattr(control_plane, "Process", start_with_flags)
    return flags


def test_a_planner_needs_only_a_clients_certificate_for_etcd(rig, grpc_over_tls):
    plane, _ = start_fleet(rig, dict(a=[]))
    folder = rig.authority("etcd-ca").folder
    issue(folder, "client", "ca", "extendedKeyUsage=clientAuth")
    for planner in plane.planners[CELL]:
        planner.kill()
        own = r"^(etcd\.)?(certificate|key) = \".*/planners\.(crt|key)\""
        text, count = re.subn(
            own, rf'\1\2 = "{folder}/client.\3"', planner.config_file.read_text(), flags=re.M
        )
        assert count == 2
        planner.config_file.write_text(text)
        planner.start()
    assert plane.ask("cordon", "a")[0]["cordoned"]


def test_a_command_says_that_etcd_is_at_its_quota(rig, etcd_flags):
    etcd_flags.append("--quota-backend-bytes=2000000")
    plane, *_ = start_fleet(rig, dict(a=[], b=[]))
    fill = (plane.etcd[0].ctl("put", f"other/{n}", "x" * 100_000) for n in range(200))
    assert any("space exceeded" in answer.stderr for answer in fill)
    answer = run(*plane.cli_command("cordon", "b")[:-1], "10s")
    assert answer.returncode != 0
    assert "space exceeded" in answer.stderr and "alarm disarm" in answer.stderr


def test_a_planner_says_that_etcd_has_lengthened_its_lease(rig, etcd_flags):
    etcd_flags += ["--election-timeout=4000", "--heartbeat-interval=400"]
    planners = control_plane.ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths).planners[CELL]

    def granted():
        return [e["granted_s"] for p in planners for e in p.events() if "granted_s" in e]

    assert wait_until(granted, "a warning", every=0.2)[0] == 6
