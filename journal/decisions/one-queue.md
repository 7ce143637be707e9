# Every check is a job in one queue

**Problem.** A whole `.ci/run` took 2,713 s on 32 cores, so changes were handed in without one. It ran four stages in turn: lint, model and fuzzers;
both sanitizers; the tests; the soak. Each began with a build, during which no test ran, and ended with most cores idle.

**Choice.** All of it is one run of CTest, whose jobs have three [lanes](../../lab/checks/README.md): tests that share 24 cores, tests that have 8 of
their own, and work under `SCHED_IDLE` that takes what both leave. No test was dropped from any stage.

## Where the minutes went before
Measured on 7d03e6b5, on a machine that other builds and tests kept over 95% busy. So the times are too long, and only their shares count.

| part | figure |
| --- | --- |
| A build with an empty cache, on the otherwise quiet machine | 161 s, and 3,544 s of CPU. CI has three such builds, and the fuzzers' |
| The 2,240 system tests, on 16 workers | 1,627 s, of which the last 3% of the tests took 7 minutes, mostly on one worker |
| The sum of their durations | 19,435 s. The files with real libvirtds had 5,756 s of it, and chaos 834 s |
| The 146 tests of CTest | 1,879 s of CPU, nearly all the simulator's |

**Tests mostly wait.** A test without a Linux guest kept 0.1 to 0.6 cores busy, and one with a guest about 1. So 16 workers left most of 32 cores
idle even before the tail, while builds, lint and the simulator, which wait for nothing, had stages to themselves. That is the whole gain: the two
kinds of work now run at once.

## After
| run | figure |
| --- | --- |
| `./dev test --quick`: 522 cases of every file, with all of it under `SCHED_IDLE` on a busy machine | 242 s, and 1,045 s of CPU. It has not been timed on a quiet one |
| The builds with AddressSanitizer and ThreadSanitizer | 4,417 and 3,162 s of CPU |
| The simulator's fixed seeds and planted bugs, with 4 workers | 922 s of CPU |

## Options
| option | what became of it |
| --- | --- |
| pytest-xdist, with a scheduler of our own | Not built. One pytest has one build's programs, and knows nothing of builds that must come first |
| A CTest job for each system test | pytest takes 0.6 s of CPU to start, and there are over 4,000 cases. So a job has up to 40 s of one file's tests |
| One job for each core | Not run. Costliest first would put 24 Linux guests on 24 cores at the start, and leave two thirds of them idle later. So a job takes seats for the cores that it was seen to keep busy, in quarters |
| Any eight cores for a sensitive test, as they come free | CTest fills each free seat at once with a smaller job, so the large one would wait until the end. The eight are set aside for good |
| Linux guests and chaos on cores of their own | They need over 6,000 s, more than those cores have. They keep about one core busy, and the shared lane gives them that |
| Precompiled headers | 0 to 40% of a file's time, in five samples: 9.4 to 9.6 s, 6.8 to 4.9, 10.7 to 8.2, 5.2 to 3.2 and 8.4 to 6.7. Left out |
| `-O0` or `-O1` | Nothing. The compiler's front end takes three quarters of the time |

## Smaller savings, each by itself
| change | before | after |
| --- | --- | --- |
| A rig's janitor no longer imports gRPC | 0.19 to 0.50 s to start a rig | 0.09 to 0.16 s |
| The initramfs is built once | 0.23 s for each Linux test | 0.02 s |
| Preloaded libraries are built once | 0.3 s of CPU for each use | a copy |
| The simulator's tests have 4 workers, not one for each core | A search for a planted bug had 32 seeds under way when one had found it | 1,879 s of CPU for all of CTest's tests became 947, though the machine's load and the way that bugs are planted differed too |
| The queue holds 20 GiB of huge pages for the whole run | Each VM grew and shrank the pool, under one lock | not measured alone |

**Wrong guess.** We expected rebuilt images and libvirtd's start to be large costs. Of a libvirt test's 30 s, both hosts take 0.3 s to start, libvirt's
probe of QEMU 0.7 s on each, and the guest's boot 3.3 s. The rest is the test's own.

## Tests that starved cores fail
The crowded run above failed three tests. We then ran a sample of 520 under `SCHED_IDLE` on a busy machine, which is far worse than the queue
ever gives them, and five failed for want of a core.

| test | cause | cure |
| --- | --- | --- |
| `test_a_vmm_that_punches_holes_...` | It holds a p99 to 5 ms, and saw 18 and 61 | Cores of its own |
| `test_restarting_the_source_agent_is_safe_...`, `test_a_stall_of_the_source_...` | The relay, in Python, was silent for longer than `link.silence` | The same, for their files |
| `test_a_slower_link_does_not_fail_the_handover` | It has 5 s for 2.7 s on the wire | The same |
| `test_a_local_user_cannot_keep_an_empty_host_...` | The agent suspected a process for 20 s. We think that it was another test's VMM, slow to exit | The same |
| `test_a_forecast_is_held_to_the_pause_...` | It forged only the last forecast of a real record, and an earlier one was 6.5 s | It forges all |
| `test_the_vm_stays_kept_if_the_new_host_...` | It retried before a host had seen its VMM die | It waits for that |

The tests of `explain` and of planted delays have cores of their own for [their past](../bugs/tests/README.md).

No lane helps against the machine's own host. For about 30 s in every one to four minutes it took 40 to 60% of our cores' time, also while a third of them were idle.

## Sleeps
We read all the sleeps of the tests. Most plant a delay, hold a fault for a time, or give something that must not happen the time to happen. Those are a test's timing, and stay.
Two awaited a state that a socket's queue shows, and now wait for it. About twenty await a state that nothing shows from outside: that the planner has heard a report or given up a try,
or that libvirtd or an agent has acted on what it was told. They stay too, for want of a condition.

## Processes that outlived the tests
Each job's runner adopts orphans, and kills and names what is left. It found the guest that had been seen before, which an agent had launched in
`test_a_launch_is_repeated_once_the_vms_last_vmm_has_exited`, and a `sleep` in every test with a make-believe domain. Both are mended.
