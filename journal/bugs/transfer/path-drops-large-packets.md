# A VM could be handed over into a path that carries no memory

**Fixed.** Cost: a state of under 12 KiB takes 12 KiB more on the wire. A precopy of which nothing is acknowledged for `migration.peer_timeout` now fails, though its lanes are up. A source's thread for tasks wakes 16 times a second.

Found by the audit. With a wrong MTU on the path, greetings and heartbeats passed, and no memory did. Precopy neither got on nor failed, and its status waited for nothing. `pageferry postcopy` then handed the VM over, and froze it.

**Cause.** Each new connection counted as contact. Nothing asked whether memory was acknowledged, and a small state fits a small packet.

**Fix.**
- `Unanswered` adds up the time for which frames are in flight and none is acknowledged. The status says so, and after `migration.peer_timeout` precopy fails and names the MTU.
- A small state follows 12 KiB of `Filler` on its lane. So it arrives only over a path that carries full packets, after the pause, and no VM is handed over without it. Every version skips that frame.
- A destination whose vCPUs wait while nothing arrives says so too. If the path goes bad after the handover, only mending it helps.

**Tests.** `test_precopy_over_a_path_that_drops_large_packets_fails`, `test_no_vm_is_handed_over_into_a_path_that_drops_large_packets`, `test_both_hosts_say_that_no_memory_arrives_in_postcopy`.

**Failed attempt.** The audit's patch measured from the last acknowledgement by the clock, and so blamed the destination for a stall of the source. Here each look counts for two intervals at most:
`test_a_stall_of_the_source_is_not_taken_for_the_destinations_silence`. Waiting for a large frame's acknowledgement was not tried, since a VM that begins with zeros sends none.
