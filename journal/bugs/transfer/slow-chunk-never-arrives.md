# A chunk that took over 0.3 s on its lane never arrived

**Fixed.** Cost: after twelve copies, a chunk that is stuck once more waits until its lane is given up, which takes `link.silence`. The source keeps one more byte for each chunk.

Found by the audit. At 4 Mbit for each connection, 96 chunks' worth arrived, and the one chunk that a vCPU waited for was still missing.

**Cause.** The timeout never passed about 0.3 s. At the destination the later of two frames wins, so each copy took the blocks from the one before, which was still arriving.

**Fix.** `Resends` counts the copies of each chunk since any of it was delivered. The twelfth is left to arrive. Twelve are enough to try every urgent lane and some bulk ones.

**Tests.** `test_one_chunk_arrives_over_slow_connections`, and `ResendsTest.InTheEndACopyIsLeftToArriveHoweverQuickOthersAre`.

**Considered, and not tried.** Letting whichever copy ends first count would have two lanes write one block. Without TLS a damaged payload is written before it is noticed, and a patch is not the same bytes twice,
so the loser could spoil a page that the winner had sealed. A timeout that doubles for the whole migration is reset by any small page that gets through, and would starve a large one.
