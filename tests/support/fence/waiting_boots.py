"""What test_fence_waiting_boots.py shares with other tests."""


def unlocked(image, kind="qcow2"):
    return "-drive", f"file={image},format={kind},if=virtio,file.locking=off"
