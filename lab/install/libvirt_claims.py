"""What docs/libvirt.md says beyond its commands. They run in order, with the domain on host-a."""

import json

from .claims import THROTTLE, assert_guest_is_well

SCREEN = "/var/log/libvirt/qemu/demo.screen"
QEMU = "/usr/bin/qemu-system-x86_64"
MOVE = "virsh migrate demo qemu+ssh://{}/system --live --persistent --undefinesource"
QUICKLY = "--timeout 1 --timeout-suspend"


def both_moves_ran_on_pageferry(a, b):
    migrations = json.loads(a.run("pageferry --json list"))["migrations"]
    assert [(m["outcome"], m["tls"]) for m in migrations] == [("OUTCOME_COMPLETED", True)] * 2
    assert a.run("virsh domstate demo") == "running" and not b.run("virsh list --all --name")
    assert_guest_is_well(a, SCREEN)


def qemu_is_not_root_and_the_agent_cannot_command_libvirt(a, b):
    assert a.run("ps -o user:20= $(cat /run/libvirt/qemu/demo.pid)") == "libvirt-qemu"
    for order in ("virsh -c qemu:///system destroy demo", "systemctl stop libvirtd"):
        assert a.attempt(f"runuser -u pageferry -- {order}").returncode != 0
    assert "local.api_users" in a.attempt("runuser -u libvirt-qemu -- pageferry list").stdout


def the_profile_of_a_domain_has_the_rules_and_compiles(a, b):
    # Loading it would need a kernel with AppArmor, and change that for the whole machine.
    a.run("apt-get install -y --no-install-recommends apparmor")
    profile = "/etc/apparmor.d/libvirt/TEMPLATE.qemu"
    rules = a.run(f"apparmor_parser --preprocess {profile}")
    assert "/run/pageferry/vmm.sock" in rules and f"{QEMU}.distrib rmix" in rules
    a.run(f"apparmor_parser --skip-kernel-load --skip-cache {profile}")


def libvirt_is_told_of_another_qemu(a, b):
    changed = "stat -c %z /usr/bin/pageferry-qemu"
    before = b.run(changed)
    b.run("ln -s /usr/bin/qemu-system-x86_64 /etc/pageferry/qemu")
    b.wait_for(f'[ "$({changed})" != "{before}" ]')
    b.run("rm /etc/pageferry/qemu")


def small_pages_are_shared_only_while_the_operator_has_the_tmpfs_enabled(a, b):
    unit = "run-pageferry.memory.mount"
    machine = "<memory>16384</memory><os><type>hvm</type></os>"

    def starts_shared(name):
        b.run(f"echo \"<domain type='qemu'><name>{name}</name>{machine}</domain>\" >/tmp/{name}")
        b.run(f"virsh create /tmp/{name}")
        return "qemu_back_mem" in b.run(f"cat /proc/$(cat /run/libvirt/qemu/{name}.pid)/maps")

    assert not starts_shared("first")
    b.run(f"systemctl enable --now {unit}; dpkg -i /tmp/debs/pageferry-libvirt_*.deb")
    assert starts_shared("second")
    b.run(f"systemctl disable --now {unit}; dpkg -i /tmp/debs/pageferry-libvirt_*.deb")
    assert not starts_shared("third")
    b.run("virsh 'destroy first; destroy second; destroy third'")


def last_mover(host):
    return json.loads(host.run("pageferry --json status demo"))["mover"]


def upgrades_under_a_running_domain_leave_the_hosts_adopted(a, b):
    for host in (a, b):
        changed = "stat -c %z /usr/bin/pageferry-qemu"
        before = host.run(changed)
        host.run("dpkg -i /srv/qemu-system-x86_*.deb")
        host.wait_for(f'[ "$({changed})" != "{before}" ]')
        host.run("dpkg -i /tmp/debs/pageferry-libvirt_*.deb")
        assert "nothing to do" in host.run("pageferry adopt")
        assert "adopted: each domain" in host.attempt("pageferry check").stdout
    a.run(f"{MOVE.format('host-b')} {QUICKLY}")
    assert last_mover(a) == "MOVER_PAGEFERRY"


def a_domain_leaves_and_returns_by_qemus_own_move_but_in_the_clear_only_if_allowed(a, b):
    a.run("pageferry adopt --undo")
    assert "adopt" not in a.run("cat /etc/libvirt/qemu.conf /etc/pageferry/agent.toml")
    assert "allow-cleartext-fallback" in b.attempt(f"{MOVE.format('host-a')} {QUICKLY}").stdout
    b.run(f"touch /etc/pageferry/allow-cleartext-fallback; {MOVE.format('host-a')} {QUICKLY}")
    assert "not attached" in a.run("pageferry list --vms")
    a.run(f"pageferry adopt; {MOVE.format('host-b')} {QUICKLY}")
    b.run(f"rm /etc/pageferry/allow-cleartext-fallback; {MOVE.format('host-a')} {QUICKLY}")
    assert last_mover(b) == "MOVER_PAGEFERRY"


def purging_under_a_running_domain_leaves_it_and_qemu(a, b):
    a.run("apt-get purge -y pageferry")
    assert a.run("virsh domstate demo") == "running", a.run("virsh domstate --reason demo")
    assert not a.run(f"dpkg --verify qemu-system-x86 | grep /usr/bin || dpkg-divert --list {QEMU}")
    a.run("virsh destroy demo; virsh start demo")


def a_shutdown_waits_for_an_arriving_domain_without_libvirt_guests(a, b):
    b.run("systemctl disable --now libvirt-guests; systemctl stop virt-guest-shutdown.target")
    b.run("dpkg-reconfigure pageferry-libvirt")  # As if it had been installed only now.
    a.wait_for(f"grep -a 'random pattern' {SCREEN}")
    a.run(f"{THROTTLE} 200mbit; systemd-run -q {MOVE.format('host-b')} --p2p --postcopy")
    a.wait_for("pageferry --json status demo | grep PHASE_PRECOPY")
    a.wait_for("virsh migrate-postcopy demo")
    b.wait_for("virsh domstate demo | grep running")
    a.run(f"{THROTTLE} 20mbit")
    b.attempt("systemctl poweroff")
    b.wait_for("[ $(journalctl -u pageferry-shutdown | grep -c PHASE_POSTCOPY) -gt 3 ]")
    a.run("tc qdisc del dev eth0 root; timeout 60 pageferry status --watch demo")


def removing_the_package_leaves_libvirts_profile_as_it_was(a, b):
    a.run("virsh destroy demo")  # libvirt would hold the host's shutdown up for it.
    b.run("apt-get purge -y pageferry-libvirt")
    assert not b.run("cat /etc/apparmor.d/local/abstractions/libvirt-qemu")


CLAIMS = [
    both_moves_ran_on_pageferry,
    qemu_is_not_root_and_the_agent_cannot_command_libvirt,
    the_profile_of_a_domain_has_the_rules_and_compiles,
    libvirt_is_told_of_another_qemu,
    small_pages_are_shared_only_while_the_operator_has_the_tmpfs_enabled,
    upgrades_under_a_running_domain_leave_the_hosts_adopted,
    a_domain_leaves_and_returns_by_qemus_own_move_but_in_the_clear_only_if_allowed,
    purging_under_a_running_domain_leaves_it_and_qemu,
    removing_the_package_leaves_libvirts_profile_as_it_was,
]
# It turns a host off, so it gets hosts of its own.
SHUTDOWN_CLAIMS = [a_shutdown_waits_for_an_arriving_domain_without_libvirt_guests]
