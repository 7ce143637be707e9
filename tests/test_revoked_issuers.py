"""In a fleet, revoking an intermediate CA revokes all that it has issued."""

import shutil
import subprocess
from pathlib import Path

import grpc
import pytest
from fleets import CELL, start_fleet
from grpc.experimental import session_cache
from support import TAKEN, reload

NEW_CA = """openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 999
    -keyout ca.key -out ca.crt -addext keyUsage=critical,keyCertSign,cRLSign""".split()


@pytest.fixture
def root(rig):
    """The rig's CA, and below it another in the folder `sub`."""
    root, sub = rig.directory / "ca", rig.directory / "sub"
    below = ["-CA", root / "ca.crt", "-CAkey", root / "ca.key"]
    for folder, issuer in ((root, []), (sub, below)):
        folder.mkdir()
        command = [*NEW_CA, "-subj", f"/CN={folder.name}", *issuer]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)
    shutil.copy(sub / "ca.crt", root / "sub.crt")
    return root


def revoke_sub(rig, root):
    command = [rig.programs / "pageferry", "certs", "revoke", "sub", "--dir", root]
    subprocess.run(command, check=True, capture_output=True)


def append(file, text):
    with open(file, "a") as opened:
        opened.write(text)


def uncordon_in_resumed_sessions(planner, tls, host):
    files = (Path(tls[key]).read_bytes() for key in ("tls.ca", "tls.key", "tls.certificate"))
    credentials = grpc.ssl_channel_credentials(*files)
    cache = session_cache.ssl_session_cache_lru(8)
    options = [("grpc.use_local_subchannel_pool", 1), ("grpc.ssl_session_cache", cache)]
    request = bytes([10, len(host)]) + host.encode()
    for _ in range(3):
        with grpc.secure_channel(f"{planner.address}:7430", credentials, options) as channel:
            with pytest.raises(grpc.RpcError) as refusal:
                channel.unary_unary("/pageferry.v1.Fleet/Uncordon")(request, timeout=60)
            assert refusal.value.code() == grpc.StatusCode.PERMISSION_DENIED


@pytest.mark.parametrize("issuer_is", ["shown", "in the file of CAs"])
def test_a_planner_obeys_no_operator_whose_issuer_is_revoked(rig, root, issuer_is):
    operator = rig.authority("sub").issue("operator", "eve") | {"tls.ca": root / "ca.crt"}
    file = operator["tls.certificate"] if issuer_is == "shown" else root / "ca.crt"
    append(file, (root / "sub.crt").read_text())
    plane, _ = start_fleet(rig, dict(a=[]))
    as_eve = plane.file_for(operator)
    assert plane.cli("cordon", "a", file=as_eve).returncode == 0

    revoke_sub(rig, root)
    for planner in plane.planners[CELL]:
        append(planner.config_file, f'tls.crl = "{root}/ca.crl"\n')
        assert reload(planner)["event"] == TAKEN
    plane.await_hosts(1)
    assert plane.cli("uncordon", "a", file=as_eve).returncode != 0
    uncordon_in_resumed_sessions(plane.active_planner(CELL), operator, "a")
    assert plane.hosts()["a"]["state"] == "STATE_CORDONED"


def test_an_operator_believes_no_planner_whose_issuer_is_revoked(rig, root):
    plane, _ = start_fleet(rig, dict(a=[]))
    issued = rig.authority("sub").issue("planner", CELL, plane.addresses(CELL))
    append(issued["tls.certificate"], (root / "sub.crt").read_text())
    for key in ("tls.certificate", "tls.key"):
        shutil.copy(issued[key], root)
    for planner in plane.planners[CELL]:
        assert reload(planner)["event"] == TAKEN
    plane.await_hosts(1)

    revoke_sub(rig, root)
    wary = plane.authority.issue("operator", "wary") | {"tls.crl": root / "ca.crl"}
    command = plane.cli_command("hosts", file=plane.file_for(wary))
    assert subprocess.run([*command[:-1], "2s"], capture_output=True).returncode != 0
