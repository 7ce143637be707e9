# A boot that comes just as a move ends passes both guards

**Fixed.** It costs nothing.

Found by two independent testers. A supervisor kept restarting a source's VMM that had been killed in postcopy. In about one move of 14, the boot that spanned the move's end was admitted, and the VM ran on both hosts.

**Cause.** The ending noted where the VM had gone, and then removed the link of the handover. A boot looked for them in the same order, and so could miss both.

**Fix.** [One guard](../../decisions/one-boot-guard.md) looks for the move's notice first, and for where the VM went afterwards.

**Test.** `test_no_boot_slips_in_as_the_move_ends` in [test_boot_guard.py](../../../tests/boot_guard/test_boot_guard.py). Eight callers keep the agent busy over the ends of three moves.
