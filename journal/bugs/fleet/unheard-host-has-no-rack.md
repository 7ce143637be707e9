# A host that was drained while it was unheard did not count in its rack

**Fixed.** Cost: none.

Found by the audit.

**How it showed.** A second host of that rack rebooted under `--max-out-per-rack 1`.

**Cause.** The rack was copied into the mark, and only from a report.

**Fix.** It comes from the latest report, or else from the intent's list of hosts.

**Tests.** `Rollout.AHostThatIsDrainedWhileItIsUnheardCountsInItsRack`.
