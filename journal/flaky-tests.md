# Tests that failed now and then

One run of CI failed because a test looked at a guest's events before the rig had read them. To find
the others of its kind, the suites ran over and over with 60 to 240 tasks ready on 26 cores.

## What found them
| way | what it found |
| --- | --- |
| Reading every test | Five places that looked without waiting. None had been seen to fail |
| Load alone | Most of the table below |
| A preloaded library that makes threads nap for up to 20 ms around locks, messages and their own start | The race in admitting a VMM, in its first run |
| The same, with one thread in six napping far more often | The tests that had to be quicker than a second |

## The causes
| symptom | cause | cure |
| --- | --- | --- |
| A launched QEMU gave up: "the agent sent a command before it had admitted the VM" | The VMM entered the registry before it was told so, and a waiting migration found it in between | The registry tells it, under its lock |
| LeakSanitizer failed a fleet command, in 2 of 10 runs of one test | OpenSSL cleaned up at exit while gRPC's threads, which had state in it, lived on | No clean-up at exit: 0 of 39 |
| A report never had the round trip | One of 100 ms or more counted as unknown | The shortest is kept as it is |
| A restarted destination said that no VMM was waiting | The test had one second in which to let its VMM come back | `local.reattach_time`, which that test raises |
| Dry runs missed the command's deadline under ThreadSanitizer | One took 18 s of CPU, and the deadline was 34 s | The fingerprint's inner loop is not instrumented |
| A destination did not know a cancelled migration | The cancel had overtaken the first hello | The test waits until it knows |
| An agent with a frozen thread stopped complaining of it | The test froze it anywhere, so perhaps with a lock in hand, as lanes were still connecting | It is frozen as it polls |
| Two threads were named `reception` | A lane's thread had yet to take its own name | The test waits until there is one |
| A relay never saw its destination become ready | It had the port of an earlier relay, which a cancelled migration still called | Each relay and fake destination has an address of its own |
| The simulator's seed 4283928585: a fault waited 928 ms on an idle link | The pacer had measured a very slow link, and still counted the frames of lanes that had broken. Nothing was sent, so no report set it right | A fault waits at most 50 ms and two chunks' time after the last frame |

## What still depends on speed
With about eight times more work than cores, a dry run of 1.5 s of CPU once took over 34 s, and a
thousand operations through the relay once outlasted a silence of a minute. Episodes of chaos use the
default timeouts, and draw new seeds in every run. Growing the pool of 1 GiB pages holds the lock
that every rig needs, and tests once waited 135 s for huge pages.

## Wrong guesses
- A QEMU that did not attach within 30 s seemed to hang. Most likely it had inherited the naps.
- A small program whose thread uses OpenSSL and outlives `main` showed no leak, and nor did 56 commands
  that waited for a planner. Only the test itself showed it.
