# A port is bound back to the old host just after `mend-record` has run

**Open.** Move 40 of `./dev chaos nova --clouds 3` failed on 235a3d5d, at a load of 200. No guest was lost, ran twice or read a wrong byte.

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

The guide now says to check the ports a minute after the repair. That step has not been tried.
A cure would have `mend-record` delete every binding but the owner's, and do so also when Nova's record is already right, so that it can be run again. A request that is still under way would remain invisible to it.
