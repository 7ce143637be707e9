"""What test_trust.py shares with other tests."""


def revoke(host, name, folder):
    assert host.cli("certs", "revoke", name, "--dir", folder).returncode == 0
    return folder / "ca.crl"
