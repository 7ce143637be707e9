# A suspended domain that came by QEMU's own stream has no fence

**Fixed.** Cost: one write of the mark as such a domain attaches. If libvirt then takes the move back, the source's `cont` writes it too.

Found by an independent tester. A domain was suspended, and then saved and restored, or moved with `--parallel`. It was listed as fenced. After a boot elsewhere, `virsh resume` ran it.

**Cause.** A copy got its entry at a load by pageferry, or at a run. This one had neither, so the boot had nothing to make stale.

**Fix.** A QEMU that did not boot its VM adds an entry before it attaches with one. That makes no other copy stale, so the source can still take the VM back.
A run from before that moment is [another bug](qemus-stream-makes-a-copy-fresh.md). The model has no such stream.

**Tests.** `test_a_suspended_domain_is_stale_after_a_later_boot` in [test_libvirt_fence_streams.py](../../../tests/libvirt/test_libvirt_fence_streams.py), and `OfACopyThatCameByOtherMeansAndItsSourceOnlyTheFirstStarts`.
