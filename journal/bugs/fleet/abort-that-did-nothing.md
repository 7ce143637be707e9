# At the offer, `domjobabort` succeeded and did nothing

**Fixed.** Cost: an abort that crosses the end of a move is now an error, where QEMU says nothing.

Found by the audit.

**How it showed.** With the destination's agent down at the offer, the guest stood still. `domjobabort` exited with 0, and the domain moved when that agent returned.

**Cause.** The proxy copied QEMU, where "completed" means that the destination can run at once.

**Fix.** An abort succeeds only if the domain stays. At an offer with postcopy it is obeyed, and answered once the agent has said whether a claim came first. The offer of a whole VM cannot be taken back:
with `--suspend`, of which the source is not told, libvirt would go on to end it. So that abort is refused, and the guide has a safe way to keep the domain. The chaos's referee now holds every abort to its word.

**Test.** `test_an_abort_keeps_a_domain_that_is_offered_with_postcopy`, `test_an_abort_of_the_offer_of_a_whole_domain_is_refused`, which also follows the guide.

**Failed attempt.** The audit's trial advised `virsh destroy` at the destination. If the move completes first, that ends the only copy. The refusal says to destroy neither.
