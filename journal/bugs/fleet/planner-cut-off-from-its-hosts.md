# A planner that reached etcd and no host kept its cell stopped

**Fixed.** Cost: a standby reads the intent every 3 s while a host keeps calling it. Hosts that are off count for the planner in office until they are cordoned, out or called dead. If they are most of the cell, stop that planner by hand.

Found by an independent tester.

**How it showed.** The active planner was cut off from all hosts. After 45 s the standby had not taken over, and no host took a VM. A drain's watch also outlasted its `--patience`.

**Cause.** Only etcd decided who is in office. And a host's status left out a doubt that is only for want of witnesses, since drains go on then.

**Fix.** A standby takes the key once most witnesses have [kept calling it](../../../src/fleet/planner/seekers.h) for 12 s. Its roll call outlasts the other's orders, as after a restore of etcd. A planner that resigned whenever it hears nobody would also do so while a small cell merely reboots. The status of a silent host now has the doubt.

At first the witnesses alone decided. Another tester had three of them reach only the standby, and five other hosts only the first planner. Those five then took no VMs. So half of all hosts have to call too.

**Test.** `Seekers.*`, and two in [test_fleet_cells.py](../../../tests/fleet/test_fleet_cells.py).
