# Old members of a restored etcd elect a second planner

**Partly fixed.** Nothing can tell of a planner that neither a member nor a host has in common with the other. Cost: each planner asks each member one question a second, each host asks another planner one every 10 s, and while two clusters answer, nobody replaces a planner that dies.

Found by an independent tester. Two of three members are down, so a snapshot is restored on the third, as a new cluster. Later the two return with their disks, and form their old quorum.
A planner that starts then is elected by them, beside the one in office, and neither notices. A confirmed `cordon` and `rollout pause` had no effect, and a host was granted a reboot.

**Cause.** `Etcd::call` takes any member's answer, and never compares `cluster_id`. An agent stays with the first planner that answers, so the newer copy of the intent never reaches the other.

**Fix.** Each planner [asks every member](../../../src/fleet/planner/split_watch.h) for its cluster. While two answer, it does not stand for election, and says which members differ. One that is in its roll call leaves office.
One that was in office before stays, and keeps to its own cluster. If both clusters name a planner for 12 s, as after a partition, a planner that sees that leaves if it lacks its witnesses.
So two can still be in office for that long, if the restored member has answered none of the questions until the end of the roll call.

A planner that does not list the restored member, or cannot reach it, was still elected, and the hosts that called it first stayed there. Now each host [keeps asking its other planners](../../../src/agent/membership/rival_watch.h), and all gather at the one that has its witnesses, or else at the earlier. Any change that it had made comes along in their copies, and stops the cell.
Hosts could instead tell a planner of its rival, but one hostile host could then depose it.
At first the earlier always won. An independent tester read that this drew a sound cell back to a stale planner that returns with the old members. That tester also showed that each question needed a thread, so an agent that could start none stopped reporting. It now uses gRPC's callbacks.

The same tester lost a confirmed drain when the old site returned. Whichever planner first saw the other resigned, even the one that had the hosts. They then went to the stale one, which stopped the cell but overwrote their copies. Now a planner with witnesses stays. And one that is shown a later copy, which has all that it has confirmed, ends its term, so that the next takes that copy over.

**What was weighed.** The cluster's id in the intent does not help, since the old cluster has an old intent with its own id. To leave office at any sight of a second cluster would stop a sound cell, and so would the sight of a second lease: the old members return with the one that they had.

**Tests.** In [test_fleet_restores.py](../../../tests/fleet/test_fleet_restores.py), and `test_an_agent_that_can_start_no_thread_goes_on_reporting`. `test_a_cordon_holds_for_a_host_that_reaches_only_a_stale_planner` is expected to fail.
