# A domain that had just left was said to be back

**Fixed.** Cost: none known.

Found by an independent tester.

**How it showed.** For 20 to 50 ms after a postcopy, the source's `status` said that the domain had started there again.

**Cause.** libvirt still listed the QEMU that had left.

**Fix.** Only a QEMU that has started since the move counts.

**Tests.** `OrderedMoves.AreCalledEarlierOnlyOnceAnotherQemuHasTheDomain`.
