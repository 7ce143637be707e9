# A count of passes, or a move's progress, fell to 0 after a restart

**Fixed.** Cost: one more mark in the ledger, which needs no new version.

Found by [the check of the promises](../../measurements/promises-checked.md), once each in 310 moves. Only figures were wrong: the phase and the outcome were true.

**How it showed.** A destination whose agent was restarted in postcopy showed 0 passes until it heard the source, and for good if it completed first. And a source that [worked out an ending that its disk had missed](../ownership/forgotten-cancel-leaves-both-waiting.md) showed the progress of the last record that the disk took.

**Cause.** The destination kept the source's count only in its memory. At the source, the VM's next move had replaced the ledger that had the figure.

**Fix.** The destination's ledger has the count. And both figures are [noted beside the sockets](progress-falls-on-a-retry.md) as they are shown.

**Tests.** [test_forgotten_figures.py](../../../tests/reporting/test_forgotten_figures.py).
