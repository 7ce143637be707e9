# A newline in a planner's key file stopped a sound cell

**Fixed.** Cost: if all planners have such a file, one of 95c73a8 no longer knows the seal of a new one, and stops the cell.

Found by an independent tester of the operator's side.

**How it showed.** After a failover to a planner whose copy of the key had one more newline, the cell stopped until `accept-intent`.

**Cause.** The key that seals the hosts' copies was derived from the file's bytes.

**Fix.** Stray spaces and line ends are dropped first. A copy that was sealed with the very bytes still counts as a witness.

**Tests.** `test_a_planners_key_is_the_same_however_its_lines_end`.
