# Our own query crashed QEMU after a stream that was not dismissed

**Fixed.** Cost: the adapter needs some more of QEMU's exported functions.

**How it showed.** An independent tester ran `block-stream` with `auto-dismiss` off, let it end, and moved the VM. The source's QEMU died of SIGSEGV at the pause, and the VM was lost. QEMU's own migration moves it well.

**Cause.** The job keeps its filter until it is dismissed, though that has left the chain and has no child. `query-named-block-nodes` asks every node for its file's name, and QEMU looks for such a filter's in its child. We gave that command before each pause.

**Fix.** The adapter [walks the nodes itself](../../../src/vmm/qemu/disks/block_layer.cc), and asks no job's filter for a name. The VM moves.
To refuse while any job is listed would have been shorter. But it would hold back a VM that can move, and a job could end between our two questions.

The adapter's other question about disks is `query-block`. That starts from the drives, and so never meets such a filter.

**Tests.** `test_it_moves_after_a_stream_that_has_yet_to_be_dismissed` in `tests/qemu/test_qemu_storage.py`, and its like in `tests/libvirt/test_libvirt_disks.py`.
