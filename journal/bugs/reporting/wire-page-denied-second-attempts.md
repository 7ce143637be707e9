# The wire's page said that a VM with a manager gets no second attempt

**Fixed.** Only the document was wrong.

Found by a review of the design. `docs/wire.md` ended its part on second attempts with "None of this holds under a manager".

**Cause.** Second attempts were later extended to domains of libvirt's, and that sentence stayed.

**Fix.** The page says that they hold there too, as [vmm.md](../../../docs/vmm.md#under-a-manager) did already.

**Test.** [test_libvirt_second_attempt.py](../../../tests/libvirt/test_libvirt_second_attempt.py) shows the behaviour.
