# The dry run of every domain said that it would not move

**Fixed.** Cost: the forecast takes it that postcopy is permitted.

Found by the audit.

**How it showed.** "would NOT move ... no VMM waits", with exit 16, of a domain that `migrate` then moved.

**Cause.** libvirt starts the destination's QEMU only as a move begins.

**Fix.** At first it was refused, with the reason. Now the destination answers that a VMM would be started, and the source [adds the domain's verdict](../../decisions/verdicts.md).

**Test.** `test_every_view_has_the_verdicts`.
