# A destination's progress fell to 0 on a `retry`

**Fixed.** Cost: one link for each migration in a folder beside the sockets, replaced whenever a higher figure is shown, and one more field in the API. After a reboot the figure is not known.

Suspected by an independent tester, and staged by ourselves. The destination showed 70% in the pause, when its agent and its VMM died together. The next agent showed 0%, also once a `retry` had begun, until the source's first `Status` arrived.

**Cause.** The figure was in the VMM's ledger, and reached the disk only when the attempt ended.

**Fix.** An agent [notes each figure](../../../src/agent/host/records/shown_figures.h) before it shows it, where neither a VMM's death nor a bad disk takes it. A reboot does. Then the record says `progress_is_unknown`, and the command prints `?`.
To keep it through a reboot, every `status` would have had to wait for the disk.

**Tests.** `test_progress_does_not_fall_on_a_retry_after_the_agent_has_died` in [test_restarted_destination.py](../../../tests/handover/test_restarted_destination.py), and `test_a_figure_that_has_gone_with_its_vmm_is_kept_or_called_unknown` in [test_forgotten_figures.py](../../../tests/reporting/test_forgotten_figures.py).
