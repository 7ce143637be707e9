# The dirty log was believed for devices that do not mark it

**Fixed.** Cost: a VM with a device that is not on the list has all its memory compared after the pause. With 2 GiB, on four cores of a busy machine, postcopy took 0.54 to 0.88 s with `megasas`, and none with the log (three runs each).
Under libvirt such a domain moves on pageferry only with `--postcopy`, like any whose log cannot be used.

Found by the audit, with `megasas`, and [with the SATA controller](sata-answers-not-logged.md).

**How it showed.** The controller wrote a command's status into its frame. The move said `completed`, and the destination still had "pending".

**Cause.** A device that writes through a pointer of its own has to mark the log itself, and this one never does. The adapter believed the log for any device that it did not refuse.

**Fix.** [A list](../../../src/vmm/qemu/inspect/devices.cc) of the devices for which the log is believed. Every device in QEMU's tree of objects is checked against it as the log starts, and a listener gives the log up when another is plugged in.
QEMU's stderr names the device. A list of bad devices, or refusing `megasas`, would have left the next one open.

**How the list was made.** QEMU's calls that write guest memory by address mark the log themselves. So the sources of 7.2 and 10.0 were searched for the calls that hand out a pointer instead. Of the devices on the list, only these use one:

| | marks |
| --- | --- |
| virtio | Each ring as it writes it, and each buffer as it returns it, up to the length that the device gives. That length was looked at for blk, net, scsi, serial, rng, balloon, input and gpu |
| IDE and SCSI disks | As a transfer ends, and QEMU drains them when the VM stops |
| xHCI and EHCI | As a packet completes |
| e1000e | [Not the checksum](e1000e-checksums-not-logged.md) that it writes into a packet that it sends, so the adapter marks those |
| virtio-gpu's resources, kvmvapic, the displays | They read guest memory through it, or use memory of their own |
| TPM, `loader` | They write at a reset, for which the log is given up |
| Hyper-V's SynIC | Its pages are memory of its own |
| AHCI | Not until a port is stopped, so the adapter reports those blocks |

**The other versions.** The log is also believed on 8.2, 9.2, 10.1 and 11.1, which CI does not run. So the same search was made in all six, and each was compared with the one before.

| searched for | what differs, among the listed devices |
| --- | --- |
| The calls that hand out a pointer, counted for each file | 11.1 has one more for the BIOS and one for `tpm-crb`. Both point into memory of their own, which travels with the devices' state |
| The direction and length at each unmap, `virtqueue_push()` and `virtqueue_fill()` | Only names |

The new users of such a pointer are Hyper-V's balloon, Xen's emulation, `vmclock` and IGVM, none of which is listed.

**A second reading** repeated the search for those calls in all six versions, and found no device on the list that the table lacks. Hyper-V's debugging calls write through a pointer too, and mark it as they return. So both lists stand.
To drop the four versions that CI does not run would make their domains need `--postcopy`, which risks more than a log on which QEMU's own migration relies too.

**Builds that nobody has read.** The log went by two numbers, so it was believed for any vendor's build, and for a snapshot such as 10.1.92, which is nearly 10.2. Those now do without it: only a release as QEMU made it, or as Debian builds it, is believed.
That costs a domain on Ubuntu's or Red Hat's QEMU its move without `--postcopy`. `test_the_log_of_a_vendors_build_is_not_believed` fails on the old code. A build that has patches and does not say so still passes.

**A third reading** took what the other two had left out.

| read | found |
| --- | --- |
| The point releases, up to 7.2.22, 8.2.10, 9.2.4, 10.0.17, 10.1.5 and 11.1.5: each changed line with such a call | No listed device gains a write through a pointer. Later ones are believed unread, or each security update would strand domains |
| QEMU's history from 7.2 to 11.2, for commits that speak of the log | A missed write under TCG (03bfc2188f) lay in the migration's own way of taking marks, which the adapter does not use. 345cc1cbcb mends a crash of vhost behind an IOMMU, and 7.2.22 has it |
| vhost's side in all six | Its log starts with any user's flag. Each sync merges it, and so does the last device to stop, before it counts as stopped. From 9.2 on one device merges for all |
| The receive path of the kernel's vhost-net, in excerpts | It marks each packet after it has written it. What it writes of a packet that it then drops is not marked, but the guest never gets that buffer |

**Tests.** `test_memory_is_compared_for_a_device_that_is_not_known`, `test_the_log_is_given_up_for_such_a_device_that_comes_and_goes` and `test_a_domain_with_a_device_that_is_not_known_needs_postcopy` fail on the old code.
`test_the_usual_devices_keep_the_log` shows that the list is wide enough, but leaves those devices idle. Under load, with `--verify`, the tests drive only virtio's disk and network.

**Once, by hand,** a Linux guest under TCG read disks with `O_DIRECT` on IDE, SATA, a CD drive, virtio-scsi, and USB on xHCI, EHCI and UHCI, while it pinged on e1000, e1000e and rtl8139 and read virtio-rng.
No block was missed in 20 moves with `--verify`: 8 on QEMU 7.2 with q35, 8 on 10 with pc, and 4 on 10 with q35 and an LSI controller. On 7.2 that controller [aborted QEMU](busy-lsi-controller-aborted-qemu.md).
On 7.2 the disk on xHCI sometimes stood still for up to 30 s after a move, and then went on. It stalled under QEMU's own migration too.
For sound, displays, the TPM and the rest, the list rests on the search above. So it does for vhost-net, which the kernels at hand lack.
