# A test counted a reservation among the writes of a blackout

**Fixed.**

The fence's unit tests failed once in CI under ThreadSanitizer. On two crowded cores, `RbdMarkTest.ABlackoutTakesOneReadAndFourWrites` failed in 4 of 32 runs of the whole program, and no other test did. It counted five writes. There was no data race.

`begin_pause()` reserves an RBD image in the background. The test took its first count just after that call, and so sometimes before that write. It now waits for the store's thread first, as it already did after the save, and expects the same counts.
