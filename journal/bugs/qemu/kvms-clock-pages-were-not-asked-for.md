# On a crowded host, KVM's clock pages were not fetched ahead

**Fixed.** Cost: a vCPU's thread that gets no core can lengthen the pause by 500 ms, where it was 20.

Found by the tests, once, at a load of 300: `test_kvms_clock_pages_are_fetched_at_once` waited in vain for both pages to be asked for. No VM was harmed, but such a test can fail CI.

**Cause**, by reading. The source asks each vCPU's thread where its clock pages are, and waited only 20 ms for the answers. A starved thread's pages were then left out of the hints.

**Fix.** It waits for up to 500 ms.

**Test.** That one, in [test_qemu_log.py](../../../tests/qemu/test_qemu_log.py), which meets the case only by chance.
