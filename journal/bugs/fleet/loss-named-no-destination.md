# A drain sent more VMs to the host that had just lost one

**Fixed.** Cost: none known.

Found by an independent tester.

**How it showed.** The destination's VMM died in postcopy, and that host reported first. The drain sent it the next VM.

**Cause.** Only the source's word names the host, and it was passed over once the loss was sure.

**Fix.** It is taken in either order.

**Tests.** `Fate.ALossNamesItsDestinationWhicheverHostTellsOfItFirst`.
