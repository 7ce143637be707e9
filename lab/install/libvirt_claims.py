"""What docs/libvirt.md says beyond its commands. They run in order, with the domain on host-a."""

import json

from .claims import assert_guest_is_well

SCREEN = "/var/log/libvirt/qemu/demo.screen"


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
    assert "/run/pageferry/vmm.sock" in a.run(f"apparmor_parser --preprocess {profile}")
    a.run(f"apparmor_parser --skip-kernel-load --skip-cache {profile}")


def libvirt_is_told_of_another_qemu(a, b):
    changed = "stat -c %z /usr/bin/pageferry-qemu"
    before = b.run(changed)
    b.run("ln -s /usr/bin/qemu-system-x86_64 /etc/pageferry/qemu")
    b.wait_for(f'[ "$({changed})" != "{before}" ]')
    b.run("rm /etc/pageferry/qemu")


def removing_the_package_leaves_libvirts_profile_as_it_was(a, b):
    a.run("virsh destroy demo")  # libvirt would hold the host's shutdown up for it.
    b.run("apt-get purge -y pageferry-libvirt")
    assert not b.run("cat /etc/apparmor.d/local/abstractions/libvirt-qemu")


CLAIMS = [
    both_moves_ran_on_pageferry,
    qemu_is_not_root_and_the_agent_cannot_command_libvirt,
    the_profile_of_a_domain_has_the_rules_and_compiles,
    libvirt_is_told_of_another_qemu,
    removing_the_package_leaves_libvirts_profile_as_it_was,
]
