# `RUNS TWICE` is said of a VM that the fence has kept from that

**Open.** Found by two independent testers.

**How it shows.** After a wrong `take-over` or `take-back`, the fence lets only one copy run. The source still says "Stop both at once".

**Cause.** `runs_twice()` goes by the two hosts' stages, and not by whether each copy was resumed.

**The cure to finish** is part of [the patch for a refused `take-back`](refused-take-back-loses-the-vm.md).

**Test.** The second in [test_wrong_orders.py](../../../tests/test_wrong_orders.py) is expected to fail.
