# A planner that reached etcd and no host kept its cell stopped

**Fixed.** Cost: a standby reads the intent every 3 s while a host keeps calling it. Another tester showed that it also takes over for three witnesses when five other hosts reach only the first planner, and those then take no VMs.

Found by an independent tester.

**How it showed.** The active planner was cut off from all hosts. After 45 s the standby had not taken over, and no host took a VM. A drain's watch also outlasted its `--patience`.

**Cause.** Only etcd decided who is in office. And a host's status left out a doubt that is only for want of witnesses, since drains go on then.

**Fix.** A standby takes the key once most witnesses have [kept calling it](../../../src/fleet/planner/seekers.h) for 12 s. Its roll call outlasts the other's orders, as after a restore of etcd. A planner that resigned whenever it hears nobody would also do so while a small cell merely reboots. The status of a silent host now has the doubt.

**Test.** `Seekers.*`, and two in [test_fleet_cells.py](../../../tests/test_fleet_cells.py).
