# A host with a long history forgot its newest moves

**Fixed.** Cost: a peer that floods a host can push out the 250 oldest endings of others, where it could push out fewer.

Found by an independent tester of the core, in the cure that kept one peer from pushing out the endings of another.

**How it showed.** A host had 1,000 ended moves, spread over many peers. Six plain `migrate` commands exited with 4 though all VMs had arrived. A loss was forgotten by the next move. A source that was cut off at the end waited for ever, since its destination had forgotten the ending.

**Cause.** The oldest record of the busiest peer went first. Among many peers with one record each, the busiest is whichever the host deals with now.

**Fix.** That rule holds only for a peer with more than a quarter of the history. Otherwise the oldest goes. The latest quarter always stays, and of the rest that goes last which a peer or an operator has yet to act on. Age is by a move's number, so a clock that is set back does not matter.

**A gap in the first fix.** The tester shielded all of one peer's other records, each as its VM's latest, so that the new one still went. Being recent now counts before all else.

**Tests.** `History.KeepsANewEndingThoughAllItsPeersOthersAreTheLatestOfTheirVms`, `History.ForgetsOldEndingsBeforeThoseOfThePeerThatItDealsWithNow` and `History.KeepsANewEndingThoughAllOldOnesAreUnsettledAndTheClockWasSetBack`. The tester's three cases on real agents pass too.
