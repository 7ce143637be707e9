"""What test_fence_exits.py shares with other tests."""


def write(vm, pattern, where):
    for command in f"write -P {pattern} {where}", "flush":
        vm.human(f'qemu-io virtio0 "{command}"')


def shut_down(vm):
    vm.process.signal(15)
    assert vm.process.wait() == 0


def export(rig, vm):
    """Returns a command that writes through it."""
    address = {"type": "unix", "data": {"path": str(rig.directory / "nbd")}}
    vm.monitor.execute("nbd-server-start", {"addr": address})
    vm.monitor.execute("nbd-server-add", {"device": "virtio0", "writable": True})
    return ["qemu-io", "-fraw", "-cwrite 0 1k", f"nbd+unix:///virtio0?socket={rig.directory}/nbd"]


SHARED = "-global", "virtio-blk-device.share-rw=on"  # With an export that writes.
