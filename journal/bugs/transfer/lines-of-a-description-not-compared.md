# Lines of a description were not compared

**Fixed.** Cost: a description of over 16 KiB, which the header forbids, now fails the move.

Found by an independent tester of the C API.

**How it showed.** A VM with a TPM moved to a VMM that described only its CPU. Two descriptions of 16,040 bytes that differed in their last line matched.

**Cause.** "No line but `cpu`" was taken for "does not describe". And the host's flags went into the same 16 KiB, ahead of the VMM's lines.

**Fix.** A destination that has told anything is compared in full, and the host's flags come last.

**Tests.** `Traits.ADestinationThatTellsOnlyOfItsCpuLacksAllElse`, `Traits.TheHostsFlagsPushOutNothingThatAVmmHasTold`.
