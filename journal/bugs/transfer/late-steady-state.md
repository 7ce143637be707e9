# A `steady-state` that was late took back a later grant

**Fixed.** Cost: a request that was open across another of its host's, or across a roll call, gets 503 and has to be sent again.

Found by the audit.

**How it showed.** A reboot agent gave up on a `steady-state` that the network held, and later was granted a reboot.
The old request then arrived and erased the grant. The host was sent a VM, and the reboot destroyed it.

**Cause.** FleetLock has no token, so a planner could not tell which grant a request gives back.

**Fix.** A client writes its request only after our half of the TLS handshake. If that began before the host's latest 200,
or before this planner's roll call ended, the request is refused. So is a `pre-reboot` from before the latest `steady-state`.

**Tests.** `test_an_old_steady_state_that_comes_late_takes_no_grant_back`, `Rollout.ALateRequestUndoesNoLaterOneOfItsHost`.
