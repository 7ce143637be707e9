# A cap on postcopy let a VM pause with all its memory still to send

**Fixed.** Cost: for one pass, the forecast can count twice what a lap puts back between the sweep and its scans, but only up to the whole VM's time on the wire.

Found by a review, as a test that depends on how fast its guest writes. On crowded cores, 10 of 64 runs of three tests in test_postcopy_cap.py failed.

**How it showed.** A guest rewrote its 8 MiB over a link that needs 0.67 s for them. The forecast of postcopy was 0.05 s, so a cap of 0.25 s let it pause with no throttle. In the simulator, 44 of 192 such moves overran that cap, by up to five and a half times. All had small pages.

**Cause.** The forecast adds what a pass has examined to what is set aside as it ends. A lap puts stretches back in mid-pass, and the sweep does not go back for them. Those were in neither sum. A manager's allowed downtime goes by the same figure.

**Fix.** The sweep counts what is put back too late for its pass, and the forecast includes it. None of the 192 moves overruns, and 100 of 100 crowded runs pass.

**Wrong guesses.** The review and we both took it for a guest that had been kept from its core. A gate that made the guest rewrite everything before each collection left 7 of 32 runs failing.
The first fix counted only what lay behind the sweep, and 2 of 64 runs still failed. A pass can end before it comes to a stretch that its scan has skipped, so the scans' position counts too.

**Test.** `test_the_cap_counts_memory_that_is_put_back_behind_a_pass`, on virtual time. It would have passed that first fix, which only the crowded runs told from the second.

## The fix counted too much
Found by an independent test. A fast writer makes many laps in one pass, and each lap added the same stretches again: 1.4 GiB for a VM of 64 MiB, in the simulator.
On real processes, a VM whose memory needs 1.34 s on the wire had forecasts of up to 4.25 s. A cap of 2.68 s throttled it in 7 of 9 moves, and in none of 9 with fa98b1fa.

A stretch now counts once in a pass, and not at all once it is set aside again. That alone left forecasts of twice the VM, since a pass may both send a stretch and find it put back. So this memory raises the forecast only up to the whole VM's time on the wire.

`test_a_cap_of_twice_the_whole_vm_slows_no_guest_that_writes_in_a_loop` and `Rewriting.WhatLapsPutBackBehindOnePassCountsOnceAndOnlyUntilItIsSetAsideAgain` fail without that.
Of the nine real moves, the six with fast writers are no longer throttled. The three with the slowest writer still are. On those crowded cores the agent took its link for contended and halved its rate, so the whole VM did need 2.68 s.

**Left.** In the simulator, 4 of 300 drawn moves with a cap and a looping writer overrun the cap, as they do with fa98b1fa. The largest took 554 ms for a cap of 215: the last pass found a fifth of the VM dirty, and the pause all of it. We did not trace that, and 13 such moves on real processes kept their caps.
