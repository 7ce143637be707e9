# A test of `explain` held only if a pass was quick

**Fixed.** Cost: none. The test was wrong, and the product is unchanged.

Found by CI on a crowded machine, and then in all of 96 runs on two cores.

**Cause.** The test kept half of the link down for 1.4 s, and wanted that blamed. `explain` blames what took most of precopy. When the pass itself took 5 s, it rightly listed the wait beside the pass, and blamed nothing.

**Fix.** The link stays half down for 1.4 s longer than precopy has taken until then. What is asserted is unchanged.

**Test.** `test_a_pause_that_waits_for_half_of_the_link`.
