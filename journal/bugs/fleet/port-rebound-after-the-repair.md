# A port is bound back to the old host just after `mend-record` has run

**Partly fixed.** Move 40 of `./dev chaos nova --clouds 3` failed on 235a3d5d, at a load of 200. No guest was lost, ran twice or read a wrong byte.

| time | what happened |
| --- | --- |
| 07:19 | Move 38 takes the instance from host-c to host-b, and host-c's nova-compute is killed. Nova's record stays at host-c |
| 08:27 | The restarted nova-compute sees the port bound elsewhere, and asks Neutron to bind it to host-c |
| 08:58 | `mend-record` moves the record to host-b, and deletes host-c's binding |
| 09:09 | Neutron answers the request of 08:27, after 42 s. Why it took so long was not traced |
| 09:43 | Move 39 goes to host-a, and finds no binding of host-b's to delete |
| 09:59 | Move 40 fails before libvirt is called: "Binding for port on host host-c already exists" |

So the port was bound to the wrong host until move 39. The lab's flat network carried the guest's traffic anyway, which an overlay may not.
Nova's rebinding does not depend on the mover, but our repair neither waits for it nor looks again. The same move had passed in an earlier run.

The script looked, then acted, and held no task meanwhile. It also activated the ports before it changed the host, so Nova's periodic task could bind them back in between.
It now holds the task `migrating` from before its look to its end, which that periodic task respects. Its last step binds each port to the instance's host, and deletes every other binding.
It takes that step also when Nova's record is already right, so it can be run again, and the guide says to do so a minute later.

**What is left:** a request that Neutron has taken and not yet carried out is invisible to the script, and still lands after it. Only the second run mends that.
`./dev chaos nova` does not wait for that minute, so it can still meet this. `test_a_port_that_is_bound_back_is_mended_by_a_second_run` shows the repair on a stand-in, and it was seen on the lab's Zed with a port that was rebound by hand.
