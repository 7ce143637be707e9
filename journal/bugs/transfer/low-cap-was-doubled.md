# A low cap on the rate was exceeded up to twice

**Fixed.**

Found by an independent test.

**How it showed.** With `link.rate = "100Gbit"`, a move with `--max-rate 4Mbit` sent 5.8 to 8.0 Mbit.

**Cause.** `RateLimit` forgives debt beyond a second or two chunks, so that a storm of faults does not stop bulk for long. On so fast a link a frame of bulk has four chunks, so part of each was forgiven.

**Fix.** The debt may reach the time of the frame itself, and no later frame lowers it.

**Test.** [rate_limit_test.cc](../../../src/core/link/rate_limit_test.cc).
