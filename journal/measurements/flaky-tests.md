# Tests that failed now and then

**Problem.** One run of CI failed because a test looked at a guest's events before the test rig had read them. There
were likely to be other such races, in the tests and in the system.

**Method.** We read every test, ran the suites over and over with 60 to 240 runnable tasks on 26 cores, and injected
random sleeps into threads.

**Result.** The tables below list each failure with its cause and cure. Several were real bugs. One is not mended.

A *lane* is one TCP connection of a migration, with its threads. The *pacer* estimates the link's queue, to keep
background data (*bulk*) from filling it.

## What found them
| way | what it found |
| --- | --- |
| Reading every test | Five places that looked without waiting. None had been seen to fail |
| Load alone | Most of the table below |
| A preloaded library that makes threads sleep for up to 20 ms around locks, messages and their own start | The race in admitting a VMM, in its first run |
| The same, with one thread in six sleeping far more often | The tests that had to be quicker than a second |

## The causes
| symptom | cause | cure |
| --- | --- | --- |
| A launched QEMU gave up: "the agent sent a command before it had admitted the VM" | The agent listed the VMM as attached before it had told the VMM so, and a waiting migration found it in between | The list's own code tells the VMM, under its lock |
| LeakSanitizer failed a fleet command, in 2 of 10 runs of one test | OpenSSL cleaned up at exit while gRPC's threads, which had state in it, lived on | No clean-up at exit: 0 of 39 |
| A report never had the round trip | One of 100 ms or more counted as unknown | The shortest is kept as it is |
| A restarted destination said that no VMM was waiting | The test had one second in which to let its VMM come back | `local.reattach_time`, which that test raises |
| Dry runs missed the command's deadline under ThreadSanitizer | One took 18 s of CPU, and the deadline was 34 s | The fingerprint's inner loop is not instrumented |
| A destination did not know a cancelled migration | The cancel came before the source's first `Hello` had reached it | The test waits until it knows |
| An agent's watchdog stopped complaining of a frozen thread | The test froze that thread at any point, so perhaps with a lock in hand, as lanes were still connecting | It is frozen while it waits in `poll` |
| Two threads were named `reception`, the name of the one that accepts connections | A new lane's thread had yet to take its own name | The test waits until there is one |
| A test's [relay](../decisions/fault-tests.md) never saw its destination become ready | It had the port of an earlier relay, which a cancelled migration still called | Each relay and fake destination has an address of its own |
| The simulator's seed 4283928585: a fault waited 928 ms on an idle link | The pacer had measured a very slow link, and still counted the frames of lanes that had broken. Nothing was sent, so no report set it right | A fault waits at most 50 ms and two chunks' time after the last frame |

## After many changes at once
Every step of CI was run again, side by side on a busy machine. Three of the failures were the system's.

| symptom | cause | cure |
| --- | --- | --- |
| `--verify` counted one missed block too many under QEMU | With KVM's dirty ring, the log lacked the page that the vCPU keeps writing: in 8 of 48 moves, on 7.2 and 10. With KVM's bitmap, in 0 of 40. Why was not known then: [the ring overflows](../decisions/postcopy-cap.md#why-kvms-dirty-ring-missed-writes) | The adapter keeps no log with a ring, so all memory is hashed |
| A move failed with "no VMM is waiting", just after one that was refused for want of threads | A late `Hello` of the refused move came when the shortage had passed. It began a migration that failed at once, and used up the waiting VMM | The destination remembers its latest refusals |
| The simulator's seed 4283928585: 560 KiB of bulk ahead of a fault | 8 MiB had piled up on a link that was slow for a while. The first acknowledgement made room in the window, before the pacer had seen enough late frames to slow down | No bulk was sent while the last frame was overdue and earlier ones still arrived. That rule [went with the old window](audit.md#what-was-restored), and the seed is still a test |
| ThreadSanitizer saw a race on a descriptor in 5 of 565 tests | [The agent's own wrapper](../decisions/running-out.md) of `eventfd()` hid that gRPC was the caller. So gRPC was seen to open a descriptor, but not to close it | That build does without these wrappers |
| ThreadSanitizer saw races on a VMM's descriptors. Two suppressions hid them, and with them any real race with `~VmmSession` | It saw us accept a caller of the API, and did not see gRPC close it. A pidfd or memfd that later got that number was taken for the same. Forty callers and then four VMMs showed it at the first try | It is told of the close as gRPC takes the socket. Both suppressions are gone |
| Under ThreadSanitizer a destination that was asked to lend pages jumped to address 0 | Lending and the observer each had a `pageferry::Span`, and the linker kept one `vector`'s growth for both. Which one is inlined differs by build, so no other build showed it. We first blamed TLS, which those episodes happened to have off | One is renamed, and a test fails if two types share a name |
| Under ThreadSanitizer an agent took 40 s to stop, and once over 120 s | Lanes discard their last input into a null buffer. Each word of that was a race, suppressed after a search of all those before | The system call is made directly |
| A VM was paused before its log had started | Its first pass took under half of `max_blackout`, so it needed no second | The test sets that to 0 |
| A lending VMM had a mapping of an odd size | The test looked while the VMM was still replacing its mapping, piece by piece | It looks once the VM has resumed |
| clang-tidy would lack a header on a new machine | Only the fuzzers' packages had it | Lint installs it |

The first was found by one failure in two runs of the suite, and then by repeating that test. The slow stop was found by
taking the stacks of every agent that was still there 7 s after "stopping". In a release build none was, so its slow
teardowns are most likely the wait for the lab's lock on the pool of huge pages. A stop of both agents at every point,
which had hung once, passed 16 times of 16.

One was [mended only later](../bugs/tests/lending-test-let-a-page-through.md). Under ThreadSanitizer, `test_beyond_the_budget_faults_wait_for_whole_pages_even_after_a_restart` once
found 456 KiB lent, after a peak of the 512 that it expects. The likely cause is the test's: its relay holds only whole
chunks, so a page with a loan in each chunk arrives and is taken back.

## The tests of explanations
One run of CI failed because `explain` blamed the wire where a test had planted bulk. The explanation was wrong, and only in some runs:
a small page came as part of a larger frame of bulk, and all of that frame's time on the link was counted as the page's own. The rest of the frame now counts as bulk.
We then read the other tests of explanations for the same kind of chance, and took out the races that we found.

## Two under ThreadSanitizer
- **A VM paused under a cap of 0**, once. The wait for the log is taken off a throttled pass, and a wait that had begun in the pass before was taken off whole, which can leave nothing of an empty pass.
  Only the part within the pass counts now. We found no other way to a forecast of 0, but could not repeat the failure in 60 moves. We first blamed a stale clock, which a review ruled out.
- **An agent with real-time priority on one core hung.** All its urgent lanes spun on a lock of the sanitizer's own. That test has real-time priority only in a release build, which a reviewer agreed with.

## What still depends on speed
With about eight times more work than cores, a dry run of 1.5 s of CPU once took over 34 s, and a thousand operations
through the relay once took longer than a timeout of a minute. The random fault tests (`./dev chaos`) use the default
timeouts, and draw new seeds in every run. Growing the pool of 1 GiB pages holds the lock that every rig needs, and
tests once waited 135 s for huge pages. The simulator draws 5,600 fresh seeds in a run of CI, and about
[1 in 200,000 fails](../decisions/one-driver.md).

## Wrong guesses
- A QEMU that did not attach within 30 s seemed to hang. Most likely it had inherited the library that injects sleeps.
- A small program whose thread uses OpenSSL and outlives `main` showed no leak, and nor did 56 commands that waited for
  a planner. Only the test itself showed it.
