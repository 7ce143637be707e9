# A VMM's text was read as an ending

**Fixed.** Cost: agents no longer speak version 8 of the wire, so a host of 7d03e6b5 needs 17adea34 first.

Found by an independent tester of bad input.

**How it showed.** A VMM described its machine with the words "the VM arrived stopped". The move failed before any memory was sent, and `migrate` exited with 17 in place of 10.

**Cause.** Version 8 had no fields for refusals and remarks, so reasons were searched for its sentences. That was done for records of version 9 too.

**Fix.** Version 8 is deleted, and with it every such search. The planner likewise no longer reads what a move waits for. That also ends moves to a destination of 7d03e6b5, which compared no CPUs.

**Test.** [test_texts_of_vmms.py](../../../tests/security/test_texts_of_vmms.py).
