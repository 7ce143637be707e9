# Did a test become weaker after 7d03e6b5?

A model that had written none of the changes checked them, from 7d03e6b5 to b80a7bd9. It read the diff of every older test, judge, fuzzer, model and
planted bug, and compared what the old and the new CI run. No person has reviewed it. The repairs below are its own, and nobody else has checked those.

**Three changes had weakened a check, and are repaired, but for the limits of two planted bugs.** The rest are as strict as before, or lost only their subject.

## Weaker
| change | what was lost | repair |
| --- | --- | --- |
| New tests took the name of `test_unknown_endings.py` | Its three tests, of six cases, each the only system test of a fixed bug. No commit mentioned them | They are back unchanged in [test_endings_that_a_disk_lacks.py](../../tests/reporting/test_endings_that_a_disk_lacks.py), and pass |
| The search for a planted bug went on until its own promise broke | The limit of one or three failed seeds, for every bug | All but two have their former limits again, and meet them |
| The histories' judge excused any blackout that is marked "at least" | A destination could have said so too | Only a source may. Its figure then counts as none, which was always allowed. The histories were not run for this |

**The two limits that stay looser.** At 7d03e6b5, `waiter_not_woken` broke its promise at the sixth failed seed. It passed its limit of three only because 32 workers
had begun more seeds, and failed with one worker. So that test was wrong. It now takes 46 failed seeds, and may take 100. `hidden_queue` takes four, and may take ten.
Both must still break the same promises, from the same first seeds.

## Seeds
No line of [seeds.txt](../../lab/seeds.txt) has changed, and the older families draw the same plans. **But a seed no longer plays the same events**, since frames are longer by some bytes.
Of the 37 single seeds of the simulator, all have as many mishaps and the same endings as at 7d03e6b5, and 10 as many events. Whether each would still find its bug is not known.

Five planted bugs begin at a later seed, which the search from their former one finds. `lost_wakeup` went from `mishaps` to `latecomers`. Its former seed had stopped showing it before 7d03e6b5.
From there, `mishaps` found it after 5,360 seeds then, and finds it after 37,131 now, within the limit of 100,000. `latecomers` shows it in 6 of 40 seeds then, and 5 of 40 now.

## As strict
| change | verdict |
| --- | --- |
| 77 planted bugs as named points | Each point does what its text did, and must break the same promise. Assertions are now off in all files, so none can find the bug first |
| Three expected failures in `test_endings_agree.py` and `test_last_word.py` | They demanded an ending that no host can know, or `unknown` of a host that runs the VM. Their successors must pass, on more cases. The promise itself has changed |
| Six other expected failures | They must pass now. That of a boot beside a paused QEMU now demands that the boot is refused |
| Five tests that boot a twin beside a living VMM | Today's library must refuse it. The released one then boots it, and the assertions are as before. They need git's history, and CI fails without it |
| `test_an_earlier_move_does_not_pass_for_...` | Stricter: the source must show QEMU's own move and its reason |
| `CleanBitmap` in hostile frames, links and the fuzzers | Each case has a twin with `CleanRange`, and the retired type must be refused |
| Tests of wire versions 4 to 7, older ledgers, an older throttle and reports without a time | Only their subject went. What is older must now be refused, and `test_release*.py` run the real release |
| Two tests that erased a ledger's marks | They keep the restarts and the assertions, without the erasing |
| `test_qemu_devices.py` | The destination gets the source's BIOS, so that the refusal is still the device's |
| `explain_test.cc` | It expects status's 12 ms, of which 2 are unexplained, where it expected the steps' 10. That is the new rule, and as exact |
| `departure_test.cc`, `admission_test.cc`, the rollout's tests | They gain assertions |
| The tests of the block table, the sender and the tag queue | All but one on bitmaps have moved, with their assertions |
| Two sleeps that became conditions | The kill comes at the state that the sleep waited for, and no later |
| New waits in `test_other_destination.py` and `test_second_attempt.py` | Each awaits the state that the test is about, and the assertions are as before. A take-over that comes sooner is refused too, in other words |
| The forged forecast in `test_chaos.py` | It forges every status, since the checker takes the largest. The checker is unchanged |
| Marks | No older test has gained a skip, an expected failure or `heavy`, and no suppression is new. Some have `own_cores`, and so meet less load from other tests |

## The queue
| | 7d03e6b5 | f13362a0 |
| --- | --- | --- |
| System tests | 2,240 | 2,553, which is all that pytest collects |
| Under each sanitizer | 1,003 | 1,116 |
| CTest's tests, and under each sanitizer | 146, 18 | 164, 21 |
| The soak's runs of chaos | 14 | 14 |
| Its families of the simulator, in each of three builds | 12 | 14 |

Every older test that the queue lacks is named above. The format, lint, the model and ten seconds of each fuzzer still run.
We found no way, by reading, for a failure to pass. A job fails on any exit code or signal, on its limit, on a test without a result, and on a skip where `NO_SKIPS` is set. One whose build has failed is not run, which fails CTest.
A simulator's test may now take 1,800 s and not 600, since it gets only idle cores. Its limit of five minutes for a seed is unchanged.
