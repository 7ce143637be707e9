# A drain waits for a link that a dead host's moves hold

**Open.** No fix was tried, for lack of time.

Found by an independent tester. A host crashes with two big VMs in postcopy, which fill their destination's `big_moves_per_link` until somebody abandons them.
Another host's drain plans VMs for that destination all the same. It says only "waiting", past its deadline, though a further host is idle and has room.

**Cause.** `Placer::place_one` counts the stuck moves as bytes that flow. `still_fits` keeps the plan, which `take_links` refuses for ever.

**A likely cure.** Rank a host last while moves from a silent source fill its link, and drop the plans for it.

**Test.** `test_a_drain_passes_over_a_host_whose_link_never_frees` is expected to fail.
