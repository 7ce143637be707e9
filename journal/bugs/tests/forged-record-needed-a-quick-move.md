# A test of the chaos's checker held only if its recorded move was quick

**Fixed.** Cost: none. The test was wrong, and neither the product nor the checker has changed.

Found by our own tests on a crowded machine.

**Cause.** It forges a record in which the source was last seen under way as the move began, but kept the real record's later sightings. If those came over 2 s later, the checker rightly judged by the newer order.

**Fix.** The forgery drops them. What is asserted is unchanged.

**Test.** `test_a_move_may_fail_for_want_of_a_log_only_if_comparing_did_not_fit_then`.
