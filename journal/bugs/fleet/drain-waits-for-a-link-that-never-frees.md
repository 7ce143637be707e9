# A drain waits for a link that a dead host's moves hold

**Fixed.** It costs nothing.

Found by an independent tester. A host crashes with two big VMs in postcopy, which fill their destination's `big_moves_per_link` until somebody abandons them.
Another host's drain plans VMs for that destination all the same. It says only "waiting", past its deadline, though a further host is idle and has room.

**Cause.** `Placer::place_one` counts the stuck moves as bytes that flow. `still_fits` keeps the plan, which `take_links` refuses for ever.

**Fix.** A host is passed over while moves that wait for a silent host fill its link, and the plans for it are dropped. If no other has room, the drain says so.

**Tests.** `test_a_drain_passes_over_a_host_whose_link_never_frees`.
