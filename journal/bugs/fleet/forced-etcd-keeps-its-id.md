# A split of etcd went unseen after `--force-new-cluster`

**Fixed.** Cost: each planner asks each member a second question every second.

**How it showed.** One of three members goes on alone with `--force-new-cluster`. The other two return, cannot call its peer port, and form their old quorum. Two planners that both list all three members were in office at once, in one run for over 40 s, and neither said that etcd was split.

**Cause.** [The watch for a split](old-etcd-members-elect-a-second-planner.md) compared `cluster_id`. A restore draws a new one, but this flag keeps it.

**Fix.** A planner also asks each member for its cluster's members, after the transaction that shows it to have a quorum and to have caught up. Two members are of different clusters if one's list lacks the other. A planner in office keeps to its own side by the same rule.

**What was weighed.** Comparing whole lists, Raft's leaders or the planner's lease would each see a split during an ordinary change of members, election or failover. A list that fails to come, or lacks its own sender as a proxy's does, proves nothing, and then only the id counts.

**Tests.** `test_a_cell_has_one_planner_when_old_members_of_etcd_return`, and the suite `Membership`.
