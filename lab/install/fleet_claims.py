"""What docs/fleet.md says beyond its commands. They run in order, with the VM on host-a."""

from .machine import Machine

# One more step for the guide, since a host that is a container is otherwise never found empty.
OWN_BOOT_ID = """
```sh
# On both hosts.
cp /proc/sys/kernel/random/boot_id /run/boot_id
echo 'boot_id_file = "/run/boot_id"' >>/etc/pageferry/agent.toml
```
"""

# What a reboot does to pageferry. A container's own reboot would take its network away.
_REBOOT = """
systemctl stop pageferry-reboot-agent pageferry-agent
rm -r /run/pageferry-reboot-agent /run/pageferry/*
cat /proc/sys/kernel/random/uuid >/run/boot_id
systemd-tmpfiles --create --prefix /run/pageferry
systemctl start pageferry-agent pageferry-reboot-agent
"""


def _has_the_vm(host: Machine) -> bool:
    return "demo" in host.run("pageferry list --vms")


def the_drain_has_moved_the_vm(a: Machine, b: Machine, *planners: Machine) -> None:
    assert _has_the_vm(a) and not _has_the_vm(b)


def etcd_admits_only_its_own_certificates(a: Machine, b: Machine, *planners: Machine) -> None:
    def is_answered(stem: str) -> bool:
        keys = f"--cacert etcd-pki/ca.crt --cert {stem}.crt --key {stem}.key"
        return a.attempt(f"curl --fail {keys} https://ctl-1:2379/version").returncode == 0

    a.run("apt-get install -y --no-install-recommends curl")
    assert is_answered("etcd-pki/client") and not is_answered("pki/host-a")


def a_rollout_reboots_both_hosts_while_a_planner_and_its_etcd_are_down(
    a: Machine, b: Machine, *planners: Machine
) -> None:
    planners[0].run("systemctl stop pageferry-planner etcd")
    commands = "'PATCH_COMMAND=touch /root/patched' 'REBOOT_COMMAND=systemd-run sh -e /root/reboot'"
    for host in (a, b):
        host.run(f"cat >reboot <<'END'{_REBOOT}END")
        host.run(f"printf '%s\\n' {commands} >/etc/default/pageferry-reboot-agent")
        host.run("systemctl enable --now pageferry-reboot-agent")
    assert "done: 2 of 2 hosts rebooted" in a.run("pageferry rollout start")
    for host in (a, b):
        host.run("test -e patched")
    assert _has_the_vm(a) != _has_the_vm(b)


CLAIMS = [
    the_drain_has_moved_the_vm,
    etcd_admits_only_its_own_certificates,
    a_rollout_reboots_both_hosts_while_a_planner_and_its_etcd_are_down,
]
