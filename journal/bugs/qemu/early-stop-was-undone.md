# A `stop` at a destination that was starting was undone

**Fixed.** No cost.

Found by an independent tester.

**How it showed.** A tool said `stop` as soon as the monitor answered. QEMU confirmed it, and the VM ran when it arrived.

**Cause.** The other commands were refused from QEMU's start, but `stop` only once the adapter had looked at the machine.

**Fix.** One call now sets both, before QEMU starts.

**Test.** `test_a_destination_refuses_a_stop_from_its_first_answer`.
