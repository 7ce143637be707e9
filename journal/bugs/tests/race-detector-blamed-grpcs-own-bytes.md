# ThreadSanitizer blamed a test for reading the text of a call's error

**Fixed.** Cost: a race on the text of an error, inside gRPC's own function that copies it, would go unseen.

Found by CI. `Api.TheCancelOfAPausedVmIsAnsweredByItsOutcome` raised a report in three runs of six.

**Cause.** One of gRPC's threads makes a string with the text of the error, and the client then copies it. The locks between the two cannot be seen, since Debian's gRPC is not instrumented. A program with none of our code, whose server returns a constant error, raises the same report. AddressSanitizer finds nothing there.

**Wrong guess.** That the address had been freed unseen, and used again. In both reports the block is still allocated, and has the size of that very text.

**Fix.** One more suppression, beside the one for a call's other bytes within one process. It names gRPC's function, which calls none of ours.

**Test.** That test, which then passed 25 times in 25 under ThreadSanitizer.
