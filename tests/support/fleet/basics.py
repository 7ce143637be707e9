"""What test_fleet.py shares with other tests."""


from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import wait_until

CELL = "east"


def start_fleet(rig, vms, members=1, **config):
    """`vms` has the names of each host's VMs. A host has room for four."""
    plane = ControlPlane(rig, [CELL], members, {"unplanned_reboots": 0}, etcd_folder=rig.truths)
    machines = {
        name: Machine(rig, name, CELL, f"rack-{name}", plane.addresses(CELL), "64MiB", config)
        for name in vms
    }
    for name, machine in machines.items():
        for vm in vms[name]:
            machine.vmms.boot(vm, "16MiB")
    plane.await_hosts(len(vms))
    return plane, machines


def await_grant(machine):
    wait_until(lambda: machine.ask("pre-reboot")[0] == 200, "a grant", every=0.2)
