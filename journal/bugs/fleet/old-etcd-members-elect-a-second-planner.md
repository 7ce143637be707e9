# Old members of a restored etcd elect a second planner

**Open.** No fix was tried, for lack of time.

Found by an independent tester. Two of three members are down, so a snapshot is restored on the third, as a new cluster. Later the two return with their disks, and form their old quorum.
A planner that starts then is elected by them, beside the one in office, and neither notices. A confirmed `cordon` and `rollout pause` had no effect, and a host was granted a reboot.

**Cause.** `Etcd::call` takes any member's answer, and never compares `cluster_id`. An agent stays with the first planner that answers, so the newer copy of the intent never reaches the other.

**A likely cure.** Keep the cluster's id in the intent, and stop the cell while members answer with different ids.

**Test.** `test_a_cell_has_one_planner_when_old_members_of_etcd_return` is expected to fail. The surviving planner is told of the restored member alone, since a slow answer would send it to the old ones too.
