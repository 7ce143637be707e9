# A test wanted some postcopy of a domain that could arrive without any

**Fixed.** Cost: none. The test was wrong, and the product is unchanged.

Found by CI. A domain that was switched over early completed in 0.22 s, with a postcopy of 0 s.

**Cause.** Nothing capped the link after the switch. So all of the small domain could arrive before its QEMU had resumed it, and the figure is then rightly 0. That is by reading the log and the code; it was seen once.

**Fix.** Postcopy is capped at 50 MiB a second. What is asserted is unchanged. Someone else has judged it to be as strict.

**Test.** `test_libvirt_11_moves_a_domain_on_pageferry_and_never_in_the_clear`.
