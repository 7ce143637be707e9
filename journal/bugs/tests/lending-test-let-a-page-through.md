# The test of the lending budget could let a page become whole

**Fixed.** Cost: none. The fault was the test's.

Found by CI under ThreadSanitizer on a crowded machine, and [once before](../../measurements/flaky-tests.md). `test_beyond_the_budget_faults_wait_for_whole_pages_even_after_a_restart` found 360 KiB lent, after a peak of the 512 that it expects.

**Cause.** Its relay held only whole chunks. The rest of a chunk that had lent a block got through, so a page with a loan in each chunk could arrive, and its loans were rightly taken back.
In 40 runs such rests got through every time, and in 28 of them eight or more, which is as many as a page has. The wrong figure itself did not recur, so the last step is inferred.

**Fix.** The relay of [that test](../../../tests/transfer/test_lending.py) holds those too. In 40 more runs none got through. What it asserts is unchanged.
