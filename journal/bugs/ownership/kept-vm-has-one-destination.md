# A VM whose source VMM has died could go to no other destination

**Fixed.** Cost: `retry` has `--to`, and a migration's status one more field. It waits up to 2 s for the first destination, and makes a second copy of the VM's state. An older agent turns the keeper of such a move away. The wire is unchanged.

Found by the check of the promises. The source kept all of such a VM for [another attempt](no-second-attempt.md), but only at the same destination. If that host was gone for good, another had to be given its name and address.

**Cause.** The name of the ledger's memfd vouches for the route, so that a VMM cannot choose where its VM is sent, and a memfd cannot be renamed.

**Fix.** The ledger stays, and so does the migration's id. A new [annex](older-ledger-has-no-room-for-the-state.md), which no VMM ever holds, vouches for the new route and the one before it. A keeper gets that first, and only then is the ledger changed, so a kill at any step leaves one ledger and a keeper that can bring it.
It is allowed only between attempts, when no destination can be handed the VM. The operator's word comes last, as for any `retry`.

A `retry` to the same host finds out by itself that a `take-back` was false. So each `retry` first asks every host that was left. Those are told to discard their copies at the handover, and `failed` when the migration has ended.

**Not chosen.** A second ledger, as this page used to propose. Its keeper and the first's would both call the next agent, and no single store makes one valid and the other spent. The loser could come back after the VM had run.

**Wrong guess.** At first the annex vouched for the old route only between attempts. A kill before the ledger had changed, a plain `retry` and another restart would then have lost the VM. We saw that by reading, before it landed.

**Failed attempt.** An independent tester ran the VM twice in three ways with the first version. It did not ask the first host about a fresh boot there. It asked only the latest host, so a repeated command asked nobody. And it told the first host only at the end, so a `take-over` there after the source had lost power in postcopy ran a stale copy. Another tester found that it was never told if the source lost power, so the open record names it too. And a third that the order to discard passed for the last word, though a later `retry` could come back.

**What is left.** As with any `take-back` or `retry`, a false word can run the VM twice, here if the first host cannot be reached. [A truthful `take-over` there](former-destination-takes-over.md) could too, and no longer can. The new host cannot tell that the VM ran there and left again. A VMM that has detached and kept the ledger can still pick among routes that operators have named for this move.

**Tests.** [test_other_destination.py](../../../tests/handover/test_other_destination.py), whose first test replaces an expected failure that asked for the same by `migrate`, and `LedgerFileTest`. The simulator's `detours` find the planted `detour_leaves_a_live_attempt`, and the model `BUG_ROUTE_CHANGES_BEFORE_ITS_KEEPER`.
