# A lasting storm of small faults kept bulk from the source's lock

**Fixed.** Cost: while bulk catches up, faults are slower. Under the load below, their p99 goes from 3.0 to 4.2 ms, and there are half as many.

In `untuned/parallel-scan`, 96 vCPUs scan 8 GiB of small pages from the moment that the VM resumes. On 22 Xeon cores, some runs fetched nearly every page by a fault: 1.8 to 2.1 million faults, 18 to 28 s of postcopy, and a link that was 11 to 15% busy.
Other runs had 2,400 to 2,900 faults and 2.8 s. A prototype that served faults without the source's lock had 2,224 and 2.8 s, in its one run.

**Cause.** Once the scans are ahead of bulk, they bring 100,000 faults a second, which keep the source's lock contended. Linux wakes the sleepers of a futex in the order of their priorities, and urgent lanes have the higher one.
In a collapse, 39 of 40 samples found the source's bulk lanes asleep on a futex. Each sleep lasted 6 to 10 ms, against 0.14 ms for an urgent lane. So they read acknowledgements late, counted as unfit, and sent 2 to 5 MB in 100 ms, where the link carries 300.
Only bulk can end the faults, so that state lasts. The simulator's threads have no priorities, and it does not show this.

To provoke it, add `{"at": "switchover", "do": "throttle", "gbit": 2, "for_ms": 100}` to the scenario's events. With that and 4 GiB on 32 EPYC cores, b1b81e6d had 31,000 to 56,000 faults, in turn with 78,000 to 166,000 for the new data path without this fix. All six runs were void.

**Wrong guesses.**
- Bulk rests in a storm (`Sender::bulk_rests`). Counters showed that it did not.
- The link's rate is taken for too low. That is [another bug](rate-stays-low-while-faults-fill-it.md), with the same symptom. With only that one cured, a run still had 1.8 million faults.
- The destination's bulk lanes only ask and never read. Bounding their requests changed nothing.

**Options.** The Xeon ran 3 GiB with a throttle of 50 ms, once for each entry. The EPYC ran 4 GiB with 100 ms. The last row is from another EPYC than the rest.

| option | Xeon: faults; postcopy | EPYC: faults | thin-storm p99, ms | small-page-storm p99, ms |
| --- | --- | --- | --- | --- |
| none | 657,000, 751,000; 7.0, 7.6 s | 150,000 to 197,000 | 7.4, 6.6, 6.8 | 6.0, 5.6, 5.6 |
| A bulk lane sends 32 requests, then reads | 751,000; 7.7 s | 173,000 (void) | | |
| No requests on bulk lanes in a storm | 418,000; 4.5 s | 120,000 (void) | | |
| Bulk always sleeps at the urgent priority | 15,000; 1.2 s | 71,000 to 76,000 | 8.0, 8.4, 7.4 | **8.2, 7.8, 8.6** |
| The same, after a sleep of 0.2 ms | 26,000; 1.2 s | 49,000 (void) | | |
| The same, after a sleep of 1 ms | | 102,000 to 105,000 | 7.9, 8.5, 7.7 | 6.3, 7.3, 6.5 |
| **The same, once it has slept 100 ms beyond a quarter of its time** | not run | 85,000; 86,000 and 61,000 (void) | 15.1, 6.3, 6.9 | 6.7, 5.3, 5.6 |

The last row also has the other bug's cure. In turn with it, the code without either had 7.6, 7.5 and 6.9 ms on thin-storm, and 6.0 and 5.1 on small-page-storm. The run of 15.1 ms was not void, and is not explained.

**Fix.** Short storms lose if bulk competes with them, and lasting ones do not end without it. So `EagerMutex` keeps count of how long a thread of bulk has lately slept for locks, and lets a starved one sleep at the priority of urgent lanes.
Urgent lanes run no more code than before, and a lane that was demoted for a flood is never raised.

**The fix on the Xeon,** on 22 quiet cores with 3 GiB and a throttle of 50 ms, three times in turn. No run was void, and each was right in every byte. b1b81e6d collapses there too, so the bug is older than the new data path.

| | faults | postcopy, s | late, s | fault p99, ms |
| --- | --- | --- | --- | --- |
| b1b81e6d | 784,000, 629,000, 783,000 | 12.3, 10.6, 12.2 | 12.3, 10.3, 12.2 | 2.7, 5.4, 2.7 |
| the new data path without this fix and the rate's | 780,000, 763,000, 779,000 | 8.4, 7.4, 8.2 | 8.3, 7.2, 8.1 | 2.1, 1.8, 2.0 |
| with both | 33,000, 48,000, 40,000 | 1.3, 1.3, 1.3 | 0.35, 0.46, 0.39 | 4.7, 2.5, 4.6 |

The scenario as it stands, with 8 GiB, then had 23,000, 16,000 and 20,000 faults and 2.9 s of postcopy, with the link 94% busy.

**What is left.** The lock is still the limit. After the throttle the EPYC's link is 58% busy, against 38 to 45% before. Serving faults outside that lock would remove the cause.

**Test.** `EagerMutexTest` in [eager_mutex_test.cc](../../../src/os/eager_mutex_test.cc).
