# Bugs: tests

`./dev journal` writes this table.

| bug | state |
| --- | --- |
| [The trial of the packages once found a domain not running](package-trial-found-a-domain-not-running.md) | open |
| [The judges excused too much, and blamed wrongly](judges-excused-too-much.md) | partly fixed |
| [No random check troubled the fence, restarted a VMM or powered a guest off](random-checks-missed-the-worst-bugs.md) | partly fixed |
| [Tests asserted on measured time, memory or scheduling, and failed by chance](tests-asserted-on-speed.md) | partly fixed |
| [The chaos blamed a handover that its faults had left no time](chaos-left-a-handover-no-time.md) | fixed |
| [The workload of chaos was made smaller after a seed had failed](chaos-workload-was-eased.md) | fixed |
| [The tests had never run on Debian 13](debian-13-had-never-run-the-tests.md) | fixed |
| [A test's dry run came before a base had been read](dry-run-came-before-a-base-was-read.md) | fixed |
| [The fleet's benchmark paused itself over VMs that had never moved](fleet-benchmark-paused-itself.md) | fixed |
| [The fleet's chaos missed the end of a move, and blamed the rollout's count](fleet-chaos-misses-an-ending.md) | fixed |
| [A test of the chaos's checker held only if its recorded move was quick](forged-record-needed-a-quick-move.md) | fixed |
| [Three alarms of the fuzzers were their own mistakes](fuzzers-false-alarms.md) | fixed |
| [A test of `explain` held only if a pass was quick](half-down-test-needed-a-fast-pass.md) | fixed |
| [The lab's guest now and then hung as it booted](lab-guest-hung-as-it-booted.md) | fixed |
| [The lab reserved too few huge pages for a domain's third copy](lab-lacked-pages-for-a-third-copy.md) | fixed |
| [The test of the lending budget could let a page become whole](lending-test-let-a-page-through.md) | fixed |
| [The simulator had stopped catching three kinds of bug](planted-bugs-left-their-seeds.md) | fixed |
| [A test's planted delay fell on a copy that nobody waited for](planted-delay-on-a-second-copy.md) | fixed |
| [The lab's proxy swapped two connections, and QEMU's own postcopy hung](proxy-reordered-connections.md) | fixed |
| [ThreadSanitizer blamed a test for reading the text of a call's error](race-detector-blamed-grpcs-own-bytes.md) | fixed |
| [The referee of libvirt's chaos repaired what no fault of libvirt's had caused](referee-repaired-too-much.md) | fixed |
| [A test counted a reservation among the writes of a blackout](reservation-counted-in-the-blackout.md) | fixed |
| [A test waited for an unread request that could not come](stopped-server-had-read-every-request.md) | fixed |
| [A test expected the source's libvirtd to hear of postcopy first](test-expected-an-order-of-two-libvirtds.md) | fixed |
| [A test killed QEMU before the guest had run](test-killed-qemu-before-the-guest-had-run.md) | fixed |
| [A test of what a move waits for caught only a passing answer](test-of-waits-caught-a-passing-answer.md) | fixed |
| [A test took a snapshot before QEMU had cleaned up](test-took-a-snapshot-before-qemu-had-cleaned-up.md) | fixed |
| [Tests gave `cont` before QEMU had ended its save](tests-gave-cont-before-qemu-had-ended-its-save.md) | fixed |
| [The tests' relay left a connection open when it cut the link](the-relays-cut-missed-a-connection.md) | fixed |
| [A true word of `explain` failed a test on a busy machine](true-gap-failed-a-test-of-explain.md) | fixed |
| [Two tests that ran side by side could draw the same address](two-tests-share-an-address.md) | fixed |
