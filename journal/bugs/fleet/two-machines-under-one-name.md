# An empty machine with a host's certificate got that host rebooted

**Fixed.** An independent test found it. A host's /etc/pageferry was cloned onto an empty machine. `drain` exited with 0 while a VM ran on the first, and a rollout rebooted it under that VM.

Each agent's call replaced the other's, and the planner took each change of the boot id for a reboot. It now turns a call with another boot id away while the host reports.
A host that has rebooted without closing its connection looks the same at first, so the name counts as shared only once the first machine has answered a later order. It is then unaccounted, with that reason.
`ask-planner` also sends its boot id, so it is refused while only the other machine's agent reports.

A host that is back within 3 s of a power cut is heard up to that much later. With the real host's agent down for over 30 s, `drain` and a FleetLock client of a site's own still go by the other machine.

`test_the_empty_machine_does_not_answer_for_the_one_with_a_vm` failed before the fix.
