# A source that could not save an ending never learnt it

**Fixed.** Cost: such a source calls its peer, ever less often, until it has an answer or the move is abandoned.

Found by the audit. The disk was full as the move ended, and the agent was killed. It then waited for a VMM that had gone, and `abandon` said `unknown`.

**Cause.** The ledger went with the VMM, and nobody asked the destination.

**Fix.** The record says where to ask. The question is a `Hello` that only asks, so it disturbs no migration that is under way there, and an older agent takes it for a dry run. Only `completed` is adopted: a VM that stayed has gone with its VMM, and the peer cannot say when.

**Test.** `test_a_source_whose_disk_lacks_the_ending_asks_its_peer`.
