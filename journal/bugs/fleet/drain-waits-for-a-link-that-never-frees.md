# A drain waits for a link that a dead host's moves hold

**Fixed.** It costs nothing.

Found by an independent tester. A host crashes with two big VMs in postcopy, which fill their destination's `big_moves_per_link` until somebody abandons them.
Another host's drain plans VMs for that destination all the same. It says only "waiting", past its deadline, though a further host is idle and has room.

**Cause.** `Placer::place_one` counts the stuck moves as bytes that flow. `still_fits` keeps the plan, which `take_links` refuses for ever.

**Fix.** A host is passed over while moves that stand still fill its link, and the plans for it are dropped. If no other has room, the drain says so.

At first only a move whose other host was silent counted. A second tester showed the same wait once the crashed host had booted again. So a waiting move also counts if that host does not know of it, or if it needs an operator.

**Tests.** `test_a_drain_passes_over_a_host_whose_link_never_frees`.
