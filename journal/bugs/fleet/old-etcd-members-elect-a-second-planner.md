# Old members of a restored etcd elect a second planner

**Partly fixed.** A planner that cannot reach the restored member, or does not list it, still cannot know of it. Cost: each planner asks each member one question a second, and while two clusters answer, nobody replaces a planner that dies.

Found by an independent tester. Two of three members are down, so a snapshot is restored on the third, as a new cluster. Later the two return with their disks, and form their old quorum.
A planner that starts then is elected by them, beside the one in office, and neither notices. A confirmed `cordon` and `rollout pause` had no effect, and a host was granted a reboot.

**Cause.** `Etcd::call` takes any member's answer, and never compares `cluster_id`. An agent stays with the first planner that answers, so the newer copy of the intent never reaches the other.

**Fix.** Each planner [asks every member](../../../src/fleet/planner/split_watch.h) for its cluster. While two answer, it does not stand for election, and says which members differ. One that is in its roll call leaves office.
One that was in office before stays, and keeps to its own cluster. If both clusters name a planner for 12 s, as after a partition, each planner that sees that leaves.
So two can still be in office for that long, if the restored member has answered none of the questions until the end of the roll call.

**What was weighed.** The cluster's id in the intent does not help, since the old cluster has an old intent with its own id. To leave office at any sight of a second cluster would stop a sound cell, and so would the sight of a second lease: the old members return with the one that they had.

**Tests.** `test_a_cell_has_one_planner_when_old_members_of_etcd_return` and `test_two_planners_do_not_stay_in_office_once_one_sees_both_clusters`.
