"""What test_domain_fates.py shares with other tests."""


MIGRATE = (
    'virsh -c qemu:///system migrate --live --p2p --unsafe "$PAGEFERRY_VM"'
    ' "qemu+tcp://$PAGEFERRY_DESTINATION/system"'
)


def moving_by(script):
    return {"libvirt.migrate_command": ["sh", "-c", script] if script else []}
