# A description that came late matched every machine

**Fixed.** Cost: a move begins only once both VMMs have answered. If the source's has not within `migration.peer_timeout`, the VM stays.

Found by an independent tester of the C API. The dry run's form had been seen before, as a test that failed now and then.

**How it showed.** A VM of 6 GiB went to vCPUs without AVX2, and nothing said that the check had been left out.

**Cause.** The agent waited a second for `describe`, and then went by the last answer, of which there was none. The question also queued behind `Begin`, which maps all memory.

**Fix.** An unanswered question is unknown. The source asks before `Begin`, and calls no destination until it knows. A destination waits for its VMM. It answers a dry run on the thread that serves all callers, so it sets that caller aside meanwhile.

**Failed attempt.** At first it turned the dry run away, and the source asked again. A released source does not, which a whole run showed.

Asking each VMM as it attaches would have kept the old rule, but goes by a description from before a device was plugged in.

**Tests.** The first two in [test_late_traits.py](../../../tests/handover/test_late_traits.py).
