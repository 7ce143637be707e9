# A guest ended up on another file that had taken its image's name

**Fixed.** Cost: two `statx` calls from the cache, and a walk over the block nodes, each time QEMU opens an image again.

**How it showed.** A backup was moved over a running VM's writable image. With 200 disks, or four slow ones, the move said `completed`, and a flushed write was gone. If the image was replaced in precopy, the move was refused, but the source's guest ran on with the other file, and nothing said so. QEMU's own migration does the same.

**Cause.** With `auto-read-only=on`, as under `-drive` and libvirt, QEMU opens the file again by its name as it lets go of it and as it takes it back (`raw_reconfigure_getfd`). So the look at the descriptor after the save found nothing replaced. Only the description saw it, and that leaves disks out after 0.8 s or 16 KiB.

| option | why not |
| --- | --- |
| Refuse before the pause, and keep the earlier finding | The name can be replaced during the pause, and the source then resumes on the other file. So can the destination's, after its check |
| Turn `auto-read-only` off | It is the manager's setting, and block jobs rely on it |

**Fix.** The adapter already stands in for `open64`. QEMU passes it the very string that the node holds, which tells a reopening from the opening of a new node with the same name. If the name gives another file or none, the adapter opens `/proc/self/fd/N` of the node's present descriptor. So a node never changes its file: not in a move, in QEMU's own migration, or in a block job. The comparison in the pause then refuses the destination.

A source with the adapter of b1b81e6d still has the bug.

**Tests.** `tests/qemu/test_replaced_images.py`.
