# The lab reserved too few huge pages for a domain's third copy

**Fixed.** Cost: none to pageferry. The lab sets 256 MiB more aside for each small domain.

Found by two runs of [test_libvirt_handover.py](../../../tests/libvirt/test_libvirt_handover.py) on a crowded machine, in which a QEMU could not allocate its memory.

**Cause,** by reading. The lab reserved pages for two copies. Those tests start a third while an agent is stalled, or has just ended a move, and so still holds one. They passed only by what other tests had reserved and not yet used.

**Fix.** The lab reserves a third. No test shows the shortage on demand.
