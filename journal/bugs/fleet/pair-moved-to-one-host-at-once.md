# Both of an anti-affinity pair were sent to one host at once

**Fixed.** The demo found it on Debian 13. Two hosts had their turn, each with one of a pair, and only the third was enabled. The planner asked Nova for both moves within seconds.
Nova's scheduler counts no move that is under way, and chose that host for both. A late check at the destination refused the second, which counted as a failed move.
At the next try the same check came earlier, and Nova 31 left the instance in `ERROR`, still running at its source. The rollout paused. On Debian 12 the two moves had happened not to overlap.

The planner now asks for no move while another member of that instance's anti-affinity group is `MIGRATING`. It reads that from Nova before each request, so it also sees moves that others have begun.
The instance waits like one for which Nova has no host: that is no failure. It costs one call for an instance without a group, and one more for each member of a group.

Two planners of different cells can still ask within the same moment. `test_an_instance_waits_while_one_that_must_stay_apart_from_it_moves` failed before the cure.
