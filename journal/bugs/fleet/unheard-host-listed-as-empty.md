# `pageferry hosts` gave 0 VMs for a host that its planner had not heard

**Fixed.** Cost: one more field.

Suspected by an independent tester of the operator's side, by reading.

**How it showed.** After a failover, a silent host with VMs was listed with none.

**Cause.** The planner had no way to say that it does not know.

**Fix.** It says so, and the table has `?`.

**Tests.** `test_a_host_that_is_unheard_is_not_listed_as_having_no_vms`.
