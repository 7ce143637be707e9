# A witness was replaced while its first copy was on its way

**Fixed.** Cost: none.

Found when `test_a_watched_drain_ends_when_its_cell_has_lost_changes` failed on crowded cores: a restored cell had two of its three witnesses, and called them too few. The cause is by reading.

**Cause.** Once two had confirmed a new cell's intent, the third was dropped for having no copy, and taken back a moment later. A snapshot from in between needed both of the first two.

**Fix.** Only a new witness has to show a copy.

**Test.** `Witnesses.OneIsNotReplacedWhileItsFirstCopyIsOnItsWay`.
