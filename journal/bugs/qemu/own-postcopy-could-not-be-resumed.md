# QEMU's own postcopy could not be resumed

**Fixed.** It was never released. No cost.

Found by an independent tester. A domain moved by QEMU's own postcopy, and the stream broke. `virsh migrate --postcopy-resume` failed with "this copy is stale", so the memory stayed split between the hosts. 17adea34 recovers.

**Cause.** [Our cure for a stale copy's stream](../ownership/qemus-stream-makes-a-copy-fresh.md) asked the fence at every `migrate`. A resume is that command too, and by then the destination has run, so the source is always stale.

**Fix.** A `migrate` with `resume` is passed on. QEMU takes it only in a postcopy that was cut, whose stream the fence has admitted already.

**Test.** [test_qemu_own_postcopy.py](../../../tests/qemu/test_qemu_own_postcopy.py), on libvirt 9. The lab's libvirt 11 could not be judged: the tester saw its destination's libvirtd die at a resume without pageferry too.
Our first test resumed as soon as libvirt had noticed the cut, which is before QEMU has.
