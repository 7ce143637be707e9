"""A cell of two hosts with libvirt."""

from fleet.control_plane import ControlPlane

VIRSH_MIGRATE = [
    *("sh", "-c"),
    # However slow the machine is, the move then ends.
    'virsh -c qemu:///system migrate-setmaxdowntime "$PAGEFERRY_VM" 60000;'
    'exec virsh -c qemu:///system migrate --live --p2p --unsafe "$PAGEFERRY_VM"'
    ' "qemu+tcp://$PAGEFERRY_DESTINATION/system"',
]


def join_a_fleet(rig, cloud, **settings):
    """Returns a function that runs the CLI against the planner, and two hosts."""
    plane = ControlPlane(rig, ["east"], members=1, place=cloud.place)
    fleet = {"fleet.planners": plane.addresses("east"), "fleet.cell": "east", "fleet.rack": "r1"}
    fleet |= {"fleet.memory": ["2GiB:4KiB", "2GiB:2MiB"], "libvirt.migrate_command": VIRSH_MIGRATE}
    hosts = cloud.hosts("alpha", "beta", config=fleet | settings)
    cloud.call(lambda: plane.await_hosts(2))
    return lambda *arguments: cloud.call(lambda: plane.cli(*arguments)), *hosts
