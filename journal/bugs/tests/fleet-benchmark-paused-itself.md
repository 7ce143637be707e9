# The fleet's benchmark paused itself over VMs that had never moved

**Fixed.** Cost: a test of about two minutes on crowded cores.

`./dev bench fleet --hosts 500 --seed 315810024` paused in both of two runs, at 10 and at 125 hosts, with "may have lost the VM".

**Cause.** The benchmark kills planners, which makes some orders void. The planner then proves that such a VM is safe by the `presence_id` of its VMM, since a name proves nothing. The simulated hosts were older than that rule and reported none. No test ran the benchmark, so nobody saw it.

**Fix.** They number their VMMs as real agents do. The two ends of a move also gave it different ids, from counters of their own, so that unrelated moves shared one. A cell now has one counter.

**Test.** [test_fleet_bench.py](../../../tests/fleet/test_fleet_bench.py) rolls through 100 hosts with all three failovers. Whether an order is void in a given run is a matter of timing, so it guards the benchmark as a whole, and does not fail every time without this cure.
