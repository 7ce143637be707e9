# `cordon` went to a host's former cell

**Fixed.** Cost: an order about a host first asks every cell. For a silent host it needs all of their answers, or `--cell`.

Found by the audit.

**How it showed.** A host had moved to another cell. `cordon` exited with 0, and its new cell had it `ready`.

**Cause.** The command took the first cell that knew the name.

**Fix.** It takes the cell that hears the host, or else the only one that knows it, and otherwise asks for `--cell`.

**Tests.** `test_an_order_reaches_a_host_that_has_moved_to_another_cell`.
