# Old members of a restored etcd elect a second planner

**Partly fixed.** Nothing can tell of a planner that neither a member nor a host has in common with the other. Cost: each planner asks each member one question a second, each host asks another planner one every 10 s, and while two clusters answer, nobody replaces a planner that dies.

Found by an independent tester. Two of three members are down, so a snapshot is restored on the third, as a new cluster. Later the two return with their disks, and form their old quorum.
A planner that starts then is elected by them, beside the one in office, and neither notices. A confirmed `cordon` and `rollout pause` had no effect, and a host was granted a reboot.

**Cause.** `Etcd::call` takes any member's answer, and never compares `cluster_id`. An agent stays with the first planner that answers, so the newer copy of the intent never reaches the other.

**Fix.** Each planner [asks every member](../../../src/fleet/planner/split_watch.h) for its cluster. While two answer, it does not stand for election, and says which members differ. One that is in its roll call leaves office.
One that was in office before stays, and keeps to its own cluster. If both clusters name a planner for 12 s, as after a partition, each planner that sees that leaves.
So two can still be in office for that long, if the restored member has answered none of the questions until the end of the roll call.

A planner that does not list the restored member, or cannot reach it, was still elected, and the hosts that called it first stayed there. Now each host [keeps asking its other planners](../../../src/agent/membership/rival_watch.h), and all gather at the one that has its witnesses, or else at the earlier. Any change that it had made comes along in their copies, and stops the cell.
Hosts could instead tell a planner of its rival, but one hostile host could then depose it.
At first the earlier always won. An independent tester read that this drew a sound cell back to a stale planner that returns with the old members. That tester also showed that each question needs a thread, so an agent that can start none stops reporting meanwhile. That is not mended.

**What was weighed.** The cluster's id in the intent does not help, since the old cluster has an old intent with its own id. To leave office at any sight of a second cluster would stop a sound cell, and so would the sight of a second lease: the old members return with the one that they had.

**Tests.** `test_a_cell_has_one_planner_when_old_members_of_etcd_return`, `test_a_cordon_holds_beside_a_planner_that_cannot_know_of_the_restored_member` and `test_two_planners_do_not_stay_in_office_once_one_sees_both_clusters`.

A tester of these cures still lost a confirmed drain, in one run of one, when the old site returned after the restore: the cell stopped, and said that changes were lost. By reading, whichever planner first sees the other resigns, even the one that has the hosts.
