# Two tests that ran side by side could draw the same address

**Fixed.** Cost: none.

Found by ourselves, in one run of CI under ThreadSanitizer: an agent of test_impostors.py could not start, with "Address already in use".

**Cause.** The lab drew each daemon's loopback address at random from 16 million. With some thousands of daemons in a run, and up to a hundred alive at once, two meet in a few runs of a hundred.
That is inferred: the failed run kept no record of who held the address.

**Fix.** A process claims a block of 254 addresses by the name of an abstract socket, which the kernel gives to one process at a time, and hands each out once.

**Wrong guess.** That some test listens on every address outside a namespace of its own. None does, by reading.

**Test.** `test_no_address_is_given_out_twice`. Before, 29 of its 25,000 were doubles.
