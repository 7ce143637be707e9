# A nova-compute's write of its version passed for a heartbeat

**Fixed.** Found by reading. A host stays out after its reboot until its nova-compute runs, and the planner took one change of the service's `updated_at` for proof.
But an upgraded nova-compute stores its new version before its start hooks, and before it serves calls. If it then died, the host was enabled, and the rollout took the same patch to the next.

Nova's `up` does not help alone: it lasts for a minute after the last heartbeat, and a reboot can be quicker.
The planner now needs two changes. It does not count its own PUT, and starts again whenever the service is down. That costs a host 10 s more.

The three tests after `AHostStaysOutUntilItsNovaComputeHasReportedSinceTheReboot` in `nova_test.cc` failed before the cure.
A nova-compute that dies only after its heartbeats have begun still passes. It then takes no instances, and a rollout counts on no room there.
