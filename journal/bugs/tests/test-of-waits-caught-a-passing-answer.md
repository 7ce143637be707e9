# A test of what a move waits for caught only a passing answer

**Fixed.** Cost: none. The fault was the test's.

Found by a run of the whole suite, in which `test_both_ends_say_what_a_move_that_stands_still_waits_for` waited 120 s for the source to name the destination's load.

**Cause.** At two of its points the test also withheld memory, so the move had two reasons to stand still. A trace of the answers showed the source naming the load from 4.95 s on, and the missing acknowledgement from 6.25 s on, for good. Both are true. How long the first lasts depends on when the source looks for acknowledgements, and by reading it can be milliseconds. The failed run did not record its answers.

**Fix.** The [test](../../../tests/transfer/test_dead_ends.py) lets the memory through, so that only the wait which it names is left. It now also asks that the answer lasts.
