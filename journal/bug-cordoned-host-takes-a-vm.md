# A cordoned host took a VM from `pageferry migrate`

**Fixed.** Cost: no VM can be moved there by hand either. `cordon` and `uncordon` wait for the host to report.

Found by the audit.

**How it showed.** A move by hand to a cordoned host completed.

**Cause.** Only hosts that were out were closed, and only once every arriving VM had arrived.

**Fix.** A cordoned host is closed, as soon as the moves that were on their way have reached it.

**Tests.** `test_a_cordon_a_pause_and_an_abort_each_stop_what_they_are_to`.
