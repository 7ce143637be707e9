# After a DIMM that could not be followed, `virsh resume` aborted QEMU

**Fixed.** Cost: none. A domain with a private DIMM is now listed as `not attached`.

Found by an independent tester of the connectors, in [the cure that follows DIMMs](../qemu/plugged-memory-is-not-followed.md).

**How it showed.** A domain got virtio-pmem, or a private DIMM and lost another. A later `virsh resume` aborted its QEMU, or hung it for good.

**Cause.** The proxy detached the VM behind the adapter's back, which kept its pointer, and used it at each start.

**Fix.** There is one way to detach, and it clears that pointer.

The tester found three smaller faults in the same code:

| | cause | fix |
| --- | --- | --- |
| After a private DIMM, the agent listed the old size | A list of backends that failed counted as no change | It counts as a change |
| So it did after any DIMM, once a move had failed with the agent down | The proxy waited to hear that the move was over, from an agent that never got the order | It asks |
| A DIMM that QEMU had refused could keep the domain from ever moving | Its backend went between two looks, and the same list as before was taken for a replaced DIMM | That needs one to have been unplugged |

**Tests.** `test_a_domain_whose_memory_cannot_be_followed_is_still_paused_and_resumed`, `test_the_agent_tells_a_domains_true_size` and `test_or_after_qemu_has_refused_one`.
