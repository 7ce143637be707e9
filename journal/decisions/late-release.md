# Stripes are released after a woken crowd has run

**Problem.** crowd's slowest fault took 71 to 98 ms in b1b81e6d, and 110 to 145 in fa98b1fa, although the agent's slowest stayed under 50.
All of the slow ones end in the last 100 ms of postcopy, when 300 vCPUs are woken together, [have a second's queries to catch up on](../measurements/what-the-guest-sees-beyond-the-agent.md), and share 25 cores.

## The cause
Two things had been added at just that moment: the audit, which starts eight threads, and the stripes, whose trapping ends by 64 calls of `UFFDIO_UNREGISTER` where there had been one.
We put each off by 400 ms. Four runs in turn on a quiet machine of 32 cores, with the guest's probe of that page:

| the guest's slowest fault, ms | | less its wait for a core |
| --- | --- | --- |
| as built | 103, 117, 152, 149 | 48, 74, 88, 115 |
| the audit put off | 138, 86, 108, 98 | 74, 56, 62, 68 |
| the audit under `SCHED_IDLE` | 172, 122, 116, 94 | 133, 69, 81, 66 |
| **the release put off** | **77, 85, 76, 79** | **51, 55, 46, 48** |
| both put off | 65, 88, 87, 90 | 48, 49, 46, 49 |

So it is the release. We infer this from the kernel's code, and did not trace it: each call takes the lock of the VMM's address space for writing, and a woken vCPU takes it for reading to finish its fault.
One that finds it taken sleeps, and is given the lock while it has no core. The next call waits for that vCPU, all that come meanwhile sleep too, and each queues for a core a second time.

**Wrong guesses.** We suspected the audit first. And the earlier page had tried putting the release off, on 22 cores of a busy machine, and found that the guest gained nothing. On quiet cores it does.

## Options
| option | |
| --- | --- |
| One call for all stripes | Since Linux 6.17 a userfaultfd cannot end another's registration |
| Release each stripe when it is whole | In a storm all become whole in the last few milliseconds |
| Wait before the release | Simple, but the VMM and the source would hear of the end 200 ms later, and a storm of thin pages lasts only 70 |
| Wait only until the woken threads have run | The kernel does not say when |
| **End the move, and release later** | Chosen |

If 32 pages were waited for within the last 200 ms, `LateRelease` leaves the stripes trapping for the rest of that time, on a thread of its own. A trap, or a move that wants to track writes, releases them at once.
The move can end first because it no longer matters who fails: the VMM closes its stripes when it hears of the arrival, and the agent's close at its death or at the end of the wait, which ends their trapping too.
The source and the VMM hear of the end at once, but the destination shows its outcome only after the release. At first it did not wait, and CI's chaos runs found the memory of a completed move still trapped.
An agent that is stopped within those 200 ms holds up a vCPU that touches an unmapped page, as it would have a moment before.

Small pages and page lending are left as they were. Their library changes the mappings when it hears of the arrival, which needs the trapping to have ended.

## What it gains by itself
Five runs in turn on the quiet machine, 4d145e31 against 0590f626. Both already keep the link full in precopy.

| crowd | before | after |
| --- | --- | --- |
| slowest fault, ms | 108, 115, 87, 99, 107 | **88, 67, 68, 57, 69** |
| p99, ms | 53.8, 39.3, 36.7, 38.4, 40.4 | **36.2, 35.1, 38.1, 35.8, 37.1** |
| postcopy, s | 0.94, 0.93, 0.84, 0.91, 0.90 | 0.90, 0.87, 0.85, 0.85, 0.94 |

thin-storm's p99 was 4.4 ms before and 4.3 after, by medians. A host that gives each vCPU a core has no such queue, and should gain only the calls' own time.

**What is left** is one wait for a core, which grows with the queries that the guest has to catch up on, and so with the length of postcopy.

**Tests.** The rule `leaves_nothing_behind` of `./dev chaos`, `LateReleaseTest` and `FaultsInAStorm.OnlyACrowdIsGivenTimeToGetItsCores`.
