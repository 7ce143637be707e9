# A name stood for an older move once the latest was forgotten

**Fixed.** Cost: each record beyond the 1,000 takes one more pass over them.

Found by the audit. A VM came from one host and left for another. After 1,000 more moves with the second, `status` said that it had come here.

**Cause.** The history forgets the busiest peer's records first, whatever their VM.

**Fix.** A VM's latest record goes only after its earlier ones. Forgetting those along with it would have let one peer push out an ending that another still has to hear.

**Test.** `History.ForgetsTheLatestMoveOfAVmOnlyAfterItsEarlierOnes`.
