# `explain` could not tell that a fault had waited for a cut link

**Fixed.** Cost: none. The cause is inferred from the code: the failure was seen once, and not reproduced.

Found by CI under AddressSanitizer. The link was cut early in a move, and 99% of a fault's 2 s was "unexplained".

**Cause.** The time before a request was put down only to the lane that made it. If that lane had never been up before the cut, nothing was known of it.

**Fix.** Time that nothing else explains there is put down to the cut, if any other lane was cut off.

**Test.** `test_a_cut`, which meets that race only by chance. Nobody else has tried to break this fix.
