# A drain's watch took a later drain for its own

**Fixed.** Cost: a number in the host's mark.

Found by an independent tester.

**How it showed.** An operator was cut off for 3 s. Meanwhile the drain lost its VM, and somebody else ran `uncordon` and `drain`. The first watch exited with 0.

**Cause.** A drain had no identity.

**Fix.** It has a number, and a watch that meets another exits with 13.

**Test.** `test_it_does_not_take_a_later_drain_for_its_own`.
