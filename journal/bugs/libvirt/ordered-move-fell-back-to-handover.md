# The phase of an ordered move fell from postcopy to handover

**Fixed.** No cost.

Found by an independent tester, in a record of what clients saw.

**How it showed.** In each `pageferry migrate` of a domain that converged, once the agents had finished and virsh had yet to exit.

**Cause.** The order worked its phase out from `postcopy_s`, which is 0 if nothing was left to send. The agent had shown `postcopy` since the handover.

**Fix.** A move that the agent has carried and completed stays in `postcopy` until its command ends.

**Test.** `test_a_move_stays_in_postcopy_until_its_command_ends`.
