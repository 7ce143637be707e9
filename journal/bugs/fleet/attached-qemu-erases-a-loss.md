# A drain succeeded though QEMU's own postcopy had lost an attached domain

**Fixed.** Cost: a domain whose source has said `unknown` counts as perhaps lost though it still runs there, until pageferry has moved it away or the host is uncordoned.

Found by an independent tester of the operator's side, in [an earlier cure](later-boot-erases-a-loss.md).

**How it showed.** A domain on our emulator went by QEMU's own postcopy, for a flag, and the destination's QEMU died. The source said `unknown`. But `hosts` listed no loss, and once the stale copy was destroyed `drain` exited with 0.

**Cause.** That copy's QEMU was still attached, and the agent calls one with no migration `running`. The planner took that for proof. It had been taught to distrust only a QEMU that is not attached.

**Fix.** A domain's loss is taken back only by a completed move.

**Test.** `Fate.NorDoesTheAttachedQemuThatItsOwnPostcopyHasLeft`.
