# Tests asserted on measured time, memory or scheduling, and failed by chance

**Partly fixed.** Cost: none. Two causes were the product's: [the cap on postcopy](../transfer/cap-missed-what-was-put-back.md), and [a false gap of `explain`](../reporting/false-gap-from-an-old-round-trip.md).

Three were found by CI and by a whole run on a new machine, and twenty by a review.

## The three that failed
**0.88 of a blackout was explained, for 0.9.** No step was missing. `status` dates the stop by half a round trip, and the steps align two clocks by half of a message's time. The tests' relay makes both long: in 24 crowded moves up to 71 ms were unexplained for those reasons. The log of the failed run is lost, and we did not see the check itself fail again, so this is the likely cause and no more.

**The move under QEMU left no fault.** QEMU's postcopy needs about 0.9 s for that guest, and goes on while libvirt has yet to start it. On crowded cores the pause took up to 0.57 s of that. With slow disks it took 2.3 s, and the guest then counted only 2 and 5 waits, of at most 4 ms.

**The planner never counted no VM.** That agent has the kernel's boot id, so it also lists the QEMUs of other tests. The test no longer waits for that count. That edit took the cause: the count goes by the names of QEMU's and KVM's threads, so the stand-in guest of the other agent is not in it. Beside other QEMUs the planner counted four VMs, and the test passed 5 of 5.

## Each replacement
Every planted bug was in a copy of the tree, and the new check failed on it. Repeats ran several at a time on four shared cores. "Virtual" means [limits_test.cc](../../../lab/sim/limits_test.cc) or [deadline_test.cc](../../../src/fleet/deadline_test.cc), which give the same result in every run.

| | test | the old check | the new one | planted bug | repeats that passed |
| --- | --- | --- | --- | --- | --- |
| 1 | test_planted_steps.py | The step is the largest, has the hold less 70 ms, and 90% is explained | The critical path has no gap at all. The recorded step covers the hold. Its part lacks at most the time outside the hold, and at most half of that and of the greeting is unexplained. The ranking and the verdict follow from the parts | The handover left out; a step that begins a tenth late; a stop dated 400 ms early | 20 of each held frame; 3 under ThreadSanitizer |
| 2 | planted_delays.py | 90% of the fault is explained, and the cause is the largest | Nine tenths of the time that was held are explained. The cause has nine tenths of a delay that lies within the fault, or else no other has more of the held time | No waits for locks; none for cores; a storm unexplained; the wire called network | 4 of each, and 3 under ThreadSanitizer |
| 3 | test_memory_after_a_burst.py | Under 20 MiB more is resident | Under 16 MiB more is anonymous, which is 64 KiB for each arena. Descriptors, shared mappings and lanes return to their first number | glibc's own settings; no trimming of arenas' tops; a leaked move | 20 |
| 4 | A VMM punches its ledger | p99 under 5 ms | Every punch is refused, the agent loses no mapped page, and 200 faults of another VM are served meanwhile | The ledger is not immutable | 20 |
| 5 | A VMM collapses its ledger | No fault over 500 ms in 15 s | The same for over 30 collapses. The agent loses at most the pinned page | No page is pinned | 20 |
| 6 | A VMM keeps its huge pages locked | An attach takes under 5 s | Another VMM gets in while the tenant still waits for its answer, and the agent has not mapped that file | No look at the lock; a look under a lock that all VMMs need | 8 |
| 7 | `test_faults_overtake_bulk` | At most 512 KiB ahead | Virtual, with the same limit | Bulk 25 ms ahead of the link, which breaks "fault service" first; unpaced bulk | virtual |
| 8 | test_slow_paths.py | Under 1.1 and 2 copies | Virtual, with 1.1 and 1.5. With real processes, the first has 1.5. The second keeps its 2, which rests on a budget of bytes | Frames are overdue at once; copies without end | virtual |
| 9 | A fault on the page that bulk is sending | Under 1.05 copies | Virtual, with the same limit. With real processes, under the 1.4 of starting again | Frames are overdue at once | virtual |
| 10 | test_starved_pause.py | An offer within 3 s | Virtual, with the same limit. With real processes, the offer comes while the other VM still lacks over 16 MiB | A paused VM's bulk never presses, caught by both | 5 of each plain case |
| 11 | A deadline and a back-off | A wait under 7 s | Virtual, with the same limit. With real processes, the next move is a hurried one | A hurry keeps the back-off | virtual; 3 real |
| 12 | A deadline and a busy VM | Over 3.36 s is left | Virtual, with the same limit. With real processes, the forecast is over 3.36 s, and precopy ends on an order | The planner trusts `progress` | virtual; 3 real |
| 13 | A flood of facts | A ratio of CPU times | Of 400 calls, the agent reads one of a QEMU's and none of a stranger's | Every call is parsed | 20 |
| 14 | test_whole_blackouts.py | Two hosts agree within 20 ms | Within 1 µs, since one tells the other | The source adds 5 ms | 20 |
| 15 | test_explain.py | A gap is borne out by 10 and 20 ms | Unchanged. Only a false gap fails it, and that was the product's | | 12 of each, before that fix |
| 16 | test_gaps_after_restarts.py | The blackout is under the truth and 2 s | It lies between two stamps of the test | 1 s of the agent's absence counts | 20 |
| 16 | test_libvirt_emulator.py | The stop is dated at most 20 ms early | At most the 1 ms of rounding, and the clock's slew | QEMU's preparation counts | 5 |
| 17 | test_qemu_vcpu_rounds.py | vCPUs meet, if they were parked in time | The same, but the save and the load wait until all are parked | Registers are read in turn | 5 |
| 18 | test_storm.py, lateness | Over 0.35 s is late | The same, once the writers work and QEMU has stopped | The guest counts nothing as late | 20 |
| 18 | test_storm.py, faults | There is a fault | The same, with postcopy held open until the guest has counted one | The guest counts no fault | 9 |
| 18 | test_bench.py | 0.3 s is late, and less than the move and 1.5 s | 0.3 s, less what the runner was late. Lateness is a count over its rate, of operations that fell due in the move | Lateness doubled; lateness lost | 20 |
| 19 | test_control.py | Some sample falls in mid-move | A cap keeps precopy going until one does, and postcopy until a fault | Progress falls at the handover | 20 |
| 19 | test_postcopy_cap.py | The forecast is over 0.25 s | The same, but each collection waits for a lap of the writer | A quarter of the forecast | 50 |
| 20 | test_qemu_survives.py | Under 16 MiB of growth | The same, but events come in batches, and each is read before the next | The adapter keeps 4 KiB of each read | 5 |

## A review
Someone who wrote none of them read every change to an existing test since 29cd5637. Only the verdicts that name a planted bug or a figure rest on more than reading.

| | verdict | can it fail by chance? |
| --- | --- | --- |
| 1, 2 | As strict on a quiet machine. On crowded cores the margins were 6 to 220 ms, for holds of 700 to 2,160 | The three faults that still ask for 90%. Also the slow libvirtd, if its step begins 0.7 s late |
| 3 to 6, 13 | As strict: each counts what caused the delay or the growth. So 4 and 5 no longer need `own_cores` | No |
| 7 | Looser with real processes. The old check would also have missed a default of `link.bulk_ahead` that is 16 times too large, so no real test guards that setting | As before |
| 8 | **Was looser:** no move can break a bound of 13. It is now 1.5. 24 crowded moves took at most 1.03, and 51 more passed | Only if over half of all frames are late |
| 9, 11 | Looser with real processes, and as strict on virtual time. The decisions are in the code that runs there | 9, if two fifths of the page are late |
| 10 | **Was looser:** the virtual test had no load that faults, and passed with [the old bug](../transfer/load-that-faults-starves-the-pause.md) planted. It now draws seeds until four loads have faulted, and catches it. The real test caught it too, by a pause of 10 s, so it does not need its timeout of 5 s | No |
| 12 | **Was looser:** any forecast above zero passed. The old test caught an agent that reports 45% of it. The forecast must now cover four fifths of the VM. It was 4.2 to 4.4 s on crowded cores, and 21 runs passed | If the guest gets no core for a whole pass, as before |
| 14, 16 | Stricter | No |
| 15, 17 to 19 | As strict. In test_bench.py a count has replaced the upper limit | The lateness in test_storm.py and test_bench.py is still measured, but only from below |
| 20 | As strict for a leak. An adapter that only reads too slowly now passes | No |
| test_room.py | **Four tests were lost,** when new ones were written over their file. They are back, unchanged, in test_room_counted_once.py | No |
| test_libvirt_fence_streams.py | As strict. It forgets a departure so that the boot guard admits the twin, and the fence must still refuse the resume | No |
| test_stored_ownership.py | As strict, but for the time in one entry, which a boot renews by design. That entry must still be there, and stale | No |
| test_missed_writes.py | Stricter. An agent that takes over must now say clean or stale, where it said unknown. test_named_files.py still has an audit that is unknown | No |
| test_qemu_huge_tmpfs.py | **Looser, and left so.** It excuses as much growth as khugepaged collapses on the whole host, and waits for that count. So other tests can excuse a real filling of holes | No, but it can pass by chance |
| All others | As strict or stricter. They follow a change of the product or of the last release. test_drain_after_qemus_postcopy.py has a smaller guest for the same loss, and now demands `unknown` | Not more than before |

## What is left
- **No replacement has had its 50 runs but two,** and none has run under AddressSanitizer. Under ThreadSanitizer only 1 and 2 have run, and the tests of lateness and of progress, 3 times each.
- **Two ratios are orders already, and stay:** `kvmclock_lost_ms` in test_storm.py, and `slowest_ms` in test_database.py. In each, one interval lies within the other.
- **Three tests of faults still ask for 90% of a measured time:** a lossy link, urgent lanes that deliver nothing, and a crawling link. Nothing is held there for a known time. On crowded cores no millisecond of theirs was unexplained.
- **`flooding()` still bounds resident memory.** A count would miss a buffer that grows. On crowded cores the growth was 6 to 75 MiB, for a limit of 256.
- **Three tests pass with real processes for a wider range than before** (7, 8 and 9), and two no longer look at a time (11 and 12). A bug that only the real sockets or the planner's own loop have is left to the benchmarks.
- **`test_faults_overtake_bulk` still needs twelve faults before half of the memory has crossed,** which is a third of the time that it has.
- **The case `load_faults` of test_starved_pause.py twice took over 40 s on crowded cores,** and passed. We did not trace that.
