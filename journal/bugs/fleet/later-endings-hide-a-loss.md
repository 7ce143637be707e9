# Later endings hid a lost VM from a drain

**Fixed.** Cost: a first report can have 16 more endings.

Found by an independent tester.

**How it showed.** A host that no planner heard lost a VM during its drain, and a script then tried another 70 times in vain. Once the host was heard, the drain exited with 0.

**Cause.** An agent retold only its latest 64 endings.

**Fix.** It also retells the latest 16 before those that are `lost` or `unknown`.

**Test.** `test_later_endings_do_not_hide_a_loss`.
