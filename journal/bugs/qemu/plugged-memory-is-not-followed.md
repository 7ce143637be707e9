# A domain's memory is taken to be what it started with

**Fixed.** Cost: a query of QEMU's after each `device_add` and `object-del`, and six more of its internal functions.

Found by an independent tester of the connectors.

**How it shows.** After `virsh detach-device` of a DIMM, QEMU keeps that memory until it exits. After `attach-device`, the agent lists the domain with its old size, by which the planner places it.
pageferry refuses to move either domain, so no byte goes wrong.

**Cause.** The adapter, the library and the agent hold each backend from the start, and nothing tells them of a change.

**Fix.** After libvirt's last step of either, the proxy detaches the VM, finds its memory anew and attaches it again. It waits while the agent may still have a migration of it, which would take that for the VMM's death.
The size of a domain that is not attached came from its command line. If that has slots for DIMMs, the agent now asks libvirtd whenever the domain's file has changed, and waits up to 100 ms for it.

**Failed attempt.** That alone freed nothing. The adapter found the memory by `info mtree -f`, and after that command QEMU 7.2 never freed a region that it had shown. It now walks the same view itself.
And at first any change barred the domain from moving for good, also a DIMM that was plugged in and out again. An independent tester of the handover found that.
The size that libvirtd tells was at first laid on the domain's first pages, also for a DIMM with larger ones. An independent tester of the connectors found that, and the agent now reads those DIMMs from the domain's XML.
That in turn gave a DIMM on a NUMA node with huge pages those of the first node, as the next tester found. It now has its own node's.

**It moves again.** For a long time such a domain stayed, though QEMU alone could move it. That refusal was older than [the check of each backend's name, size and address](backends-changed-places.md) at the destination, which is all that a move needs, and libvirt gives the destination the DIMMs as they are.
So it is gone. The list of memfds that QEMU's stream has to pass over is made anew with the memory. Under `pageferry run` nothing follows a change, and the VM still stays.

**Not ours.** Under TCG, a `device_add` right after an `object-del` hung QEMU 7.2 within 70 tries, with and without pageferry: it waits for a grace period that a busy vCPU never ends. The tests that plug often pause the guest meanwhile.

**Test.** `tests/libvirt/test_libvirt_dimms.py`.
