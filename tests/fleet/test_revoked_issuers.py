"""In a fleet, revoking an intermediate CA revokes all that it has issued."""

import shutil
import ssl
import subprocess
import time
from pathlib import Path

import grpc
import pytest
from grpc.experimental import session_cache
from support import TAKEN, reload
from support.fleets import CELL, start_fleet

pytestmark = pytest.mark.usefixtures("grpc_over_tls")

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


def revoke_sub_at_planners(rig, root, plane):
    revoke_sub(rig, root)
    for planner in plane.planners[CELL]:
        append(planner.config_file, f'tls.crl = "{root}/ca.crl"\n')
        assert reload(planner)["event"] == TAKEN
    plane.await_hosts(1)


def dial(plane, tls, options=()):
    files = (Path(tls[key]).read_bytes() for key in ("tls.ca", "tls.key", "tls.certificate"))
    address = f"{plane.active_planner(CELL).address}:7430"
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), options)


def assert_cannot_uncordon(channel):
    with pytest.raises(grpc.RpcError) as refusal:
        channel.unary_unary("/pageferry.v1.Fleet/Uncordon")(b"\n\x01a", timeout=60)
    # A handshake that is so late that it meets the twin fails.
    assert refusal.value.code() in (grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNAVAILABLE)


def assert_refused_in_resumed_sessions(plane, tls):
    cache = session_cache.ssl_session_cache_lru(8)
    options = [("grpc.use_local_subchannel_pool", 1), ("grpc.ssl_session_cache", cache)]
    for _ in range(3):
        with dial(plane, tls, options) as channel:
            assert_cannot_uncordon(channel)


@pytest.mark.parametrize("issuer_is", ["shown", "in the file of CAs"])
def test_a_planner_obeys_no_operator_whose_issuer_is_revoked(rig, root, issuer_is):
    operator = rig.authority("sub").issue("operator", "eve") | {"tls.ca": root / "ca.crt"}
    file = operator["tls.certificate"] if issuer_is == "shown" else root / "ca.crt"
    append(file, (root / "sub.crt").read_text())
    plane, _ = start_fleet(rig, dict(a=[]))
    as_eve = plane.file_for(operator)
    assert plane.cli("cordon", "a", file=as_eve).returncode == 0

    revoke_sub_at_planners(rig, root, plane)
    assert plane.cli("uncordon", "a", file=as_eve).returncode != 0
    assert_refused_in_resumed_sessions(plane, operator)
    assert plane.hosts()["a"]["state"] == "STATE_CORDONED"


def twin_of(file, valid_from):
    """A copy of that certificate with another serial and a later start, and so a bad signature."""
    der = bytearray(ssl.PEM_cert_to_DER_cert(file.read_text()))
    der[der.index(b"\xa0\x03\x02\x01\x02\x02") + 10] ^= 1
    start = der.index(b"\x30\x1e\x17\x0d") + 4
    der[start : start + 13] = time.strftime("%y%m%d%H%M%SZ", time.gmtime(valid_from)).encode()
    return ssl.DER_cert_to_PEM_cert(bytes(der))


def test_a_forged_twin_of_a_revoked_issuer_hides_nothing(rig, root):
    """It becomes valid only after the handshake."""
    operator = rig.authority("sub").issue("operator", "eve") | {"tls.ca": root / "ca.crt"}
    plane, _ = start_fleet(rig, dict(a=[]))
    revoke_sub_at_planners(rig, root, plane)
    issuer = root / "sub.crt"
    append(operator["tls.certificate"], twin_of(issuer, time.time() + 4) + issuer.read_text())
    with dial(plane, operator) as channel:
        assert_cannot_uncordon(channel)
        time.sleep(5)
        assert_cannot_uncordon(channel)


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
