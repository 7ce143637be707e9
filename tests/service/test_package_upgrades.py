"""What apt and dpkg make of the packages' relations and scripts."""

import re
import subprocess

import pytest
from support import ROOT
from support.libvirt.adopt import PACKAGING, host  # noqa: F401

ON_A_HOST = ["pageferry", "pageferry-agent", "libpageferry0", "pageferry-qemu", "pageferry-libvirt"]


def git(*words):
    command = ["git", "-C", ROOT, "-c", f"safe.directory={ROOT}", *words]
    done = subprocess.run(command, capture_output=True, text=True)
    return done.stdout if done.returncode == 0 else pytest.skip(done.stderr)


def stanzas(control, version):
    """Each of a host's packages, with only its relations to the others."""
    made = {}
    for stanza in control.replace("${binary:Version}", version).replace("\n ", " ").split("\n\n"):
        fields = dict(re.findall(r"^([\w-]+): *(.*)", stanza, re.MULTILINE))
        if (name := fields.get("Package")) not in ON_A_HOST:
            continue
        made[name] = f"Package: {name}\nVersion: {version}\nArchitecture: all\n"
        made[name] += "Maintainer: none\nDescription: none\n"
        for relation in ("Depends", "Provides"):
            if ours := [it for it in fields.get(relation, "").split(",") if "pageferry" in it]:
                made[name] += f"{relation}: {','.join(ours)}\n"
    return made


@pytest.mark.parametrize("age", ["released", "today"])
def test_the_agent_can_be_upgraded_first_and_apt_removes_nothing(tmp_path, age):
    control = before = (PACKAGING / "debian/control").read_text()
    version = "0.1.0+99998"
    if age == "released":
        commit = (ROOT / "lab/RELEASE").read_text().split()[0]
        before = git("show", f"{commit}:packaging/debian/control")
        version = "0.1.0+" + git("rev-list", "--count", commit).strip()
    installed = (it + "Status: install ok installed\n" for it in stanzas(before, version).values())
    (tmp_path / "status").write_text("\n".join(installed))
    for name in ON_A_HOST[:2]:
        (tmp_path / name / "DEBIAN").mkdir(parents=True)
        (tmp_path / name / "DEBIAN/control").write_text(stanzas(control, "0.1.0+99999")[name])
        subprocess.run(["dpkg-deb", "--nocheck", "-b", tmp_path / name], check=True)

    apt = ["apt-get", "-s", "-o", f"Dir={tmp_path}", "-o", f"Dir::State::status={tmp_path}/status"]
    plan = subprocess.check_output([*apt, "install", *tmp_path.glob("*.deb")], text=True)
    steps = re.findall(r"^(Inst|Remv) (\S+)", plan, re.MULTILINE)
    assert sorted(steps) == [("Inst", "pageferry"), ("Inst", "pageferry-agent")]


def have_own_share(host):  # noqa: F811
    (share := host.root / "share").mkdir()
    own_share = 'cp -a /usr/share/dpkg "$0"; mount --bind "$0" /usr/share; exec "$@"'
    host.wrapper += ["sh", "-ec", own_share, share]


@pytest.mark.parametrize("daemon", ["agent", "planner"])
def test_an_upgrade_asks_nothing_about_the_hosts_configuration(host, daemon):  # noqa: F811
    package, config = f"pageferry-{daemon}", f"/etc/pageferry/{daemon}.toml"
    listed = (PACKAGING / f"debian/{package}.install").read_text()
    folder = re.search(rf"{daemon}.toml (\S+)", listed)[1]
    have_own_share(host)

    def install(version):
        files = {f"{folder}/{daemon}.toml": f"# Sample {version}\n".encode()}
        for script in PACKAGING.glob(f"debian/{package}.post*"):
            files[f"DEBIAN/{script.suffix[1:]}"] = script.read_bytes()
        if folder.startswith("etc"):  # As debhelper does.
            files["DEBIAN/conffiles"] = f"{config}\n".encode()
        host.install(package, version, files)

    host.run(f"rm -f {config}")
    install(1)
    assert host.read(config) == "# Sample 1\n"
    host.write(config, "# Edited\n")
    install(2)
    assert host.read(config) == "# Edited\n"
    host.run(f"dpkg --purge {package}; [ ! -e {config} ]")


@pytest.mark.parametrize("edit", ["", "# Edited\n"], ids=["unedited", "edited"])
def test_an_upgrade_renews_move_domain_or_keeps_it_and_asks_nothing(host, edit):  # noqa: F811
    script, sample = "/etc/pageferry/move-domain", (PACKAGING / "libvirt/move-domain").read_text()
    commit = (ROOT / "lab/RELEASE").read_text().split()[0]
    released = git("show", f"{commit}:packaging/libvirt/move-domain")
    listed = (PACKAGING / "debian/pageferry-libvirt.install").read_text()
    folder = re.search(r"libvirt/move-domain (\S+)", listed)[1]
    have_own_share(host)
    own_state = 'mount --bind "$0" /var/lib; exec "$@"'  # A purge removes files there.
    host.wrapper += ["sh", "-ec", own_state, host.root / "var/lib"]
    as_conffile = {"DEBIAN/conffiles": f"{script}\n".encode()}
    host.install("pageferry-libvirt", 8, {script[1:]: released.encode(), **as_conffile})
    host.write(script, released + edit, 0o755)

    files = {f"{folder}/move-domain": sample.encode()}
    files |= as_conffile if folder.startswith("etc") else {}
    for maintainers in PACKAGING.glob("debian/pageferry-libvirt.post*"):
        files[f"DEBIAN/{maintainers.suffix[1:]}"] = maintainers.read_bytes()
    host.install("pageferry-libvirt", 9, files)
    assert host.read(script) == (released + edit if edit else sample)
    host.run(f"[ -x {script} ]; dpkg --purge pageferry-libvirt; [ ! -e {script} ]")


@pytest.mark.parametrize("edit", ["", "# Edited\n"], ids=["unedited", "edited"])
def test_a_rollback_renews_move_domain_unless_it_is_edited(host, edit):  # noqa: F811
    script, sample = "/etc/pageferry/move-domain", "usr/share/pageferry/move-domain"
    commit = (ROOT / "lab/RELEASE").read_text().split()[0]
    older, newer = {sample: b"# Older\n"}, {sample: b"# Newer\n"}
    for name in "postinst", "prerm":
        path = f"packaging/debian/pageferry-libvirt.{name}"
        older[f"DEBIAN/{name}"] = git("show", f"{commit}:{path}").encode()
        newer[f"DEBIAN/{name}"] = (ROOT / path).read_bytes()
    have_own_share(host)
    host.install("pageferry-libvirt", 9, newer)
    host.write(script, before := "# Newer\n" + edit, 0o755)

    with pytest.raises(AssertionError, match="pre-installation"):
        host.install("pageferry-libvirt", 7, older | {"DEBIAN/preinst": b"#!/bin/sh\nexit 1\n"})
    assert host.read(script) == before
    host.install("pageferry-libvirt", 8, older)
    assert host.read(script) == (before if edit else "# Older\n")


def test_installing_libvirts_part_later_starts_the_target_of_a_shutdown(host):  # noqa: F811
    host.write("/etc/pageferry/move-domain", "# The site's own\n")
    host.run(f"sh {PACKAGING}/debian/pageferry-libvirt.postinst configure")
    assert "start pageferry-shutdown.service" in host.read("/run/restarts").splitlines()
