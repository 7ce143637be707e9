# The audits of the promises

**Problem.** pageferry [promises](../../docs/promises.md) that no failure gives a guest wrong memory or runs a VM twice.
Those who wrote the code are badly placed to find where it breaks that, or to judge their own changes to a failing test.

**Method.** Several times, someone who had not written the code listed the promises, read the code, and moved VMs under
random faults while recording what guests and operators saw. The audits also checked whether the tests that had been
changed were still as strict.

**Result.** No run showed a wrong read, or a VM in two places. The audits did find ways to lose a VM or stall a move,
broken bounds on time, and tests that had become too weak. They are below, oldest first. "Open" means open at the time
of that audit.

| word | meaning here |
| --- | --- |
| chaos | [`./dev chaos`](../../lab/chaos/README.md), which moves VMs between real agents under random faults. A seed draws one *episode*, and a *checker* judges its record |
| planted bug | A bug that we put into a copy of the code, to prove that [the simulator](../decisions/one-driver.md) catches it |
| lane | One TCP connection of a migration. *Urgent* lanes carry faults, and *bulk* lanes the rest |
| bulk ahead | The bulk that a fault finds queued on the link. The *pacer* has to keep it under the promised bound |
| ledger, history | A migration's state, in [memory that the VMM holds](../decisions/ledger.md), and the record of how moves ended, on the agent's disk |
| throttle | A fault that slows the link without telling the agents |
| relay | [A proxy in the tests](../decisions/fault-tests.md) that holds back chosen frames |

# The first audit
The auditor listed the promises, built chaos, and read `src/agent` and `src/core` for what random faults would miss.

## Found and fixed

| what was wrong | how we knew | the fix |
| --- | --- | --- |
| Progress fell to 0 after a restart | chaos: 35 of the first 100 episodes | the ledger keeps the highest progress that was shown |
| An accepted cancel at the destination could lose the VM. The cancel crossed the handover on the wire, the destination's VMM exited and took the ledger with it, and the agent returned with an empty disk. The source then stayed paused for good | reading, then reproduced | the VMM's memory is freed, but it stays until the source confirms the cancel |
| A destination that lost its disk while preparing began the migration twice if the source was back before the VMM. It failed, and held the memory for 30 s | chaos: seeds 142 and 157 | the second gives way to the first |
| A restarted agent answered from its disk before its VMMs were back, so the phase that it showed went backwards | reading, then reproduced | such answers wait up to 1 s for them |
| The source told its VMM to exit before it wrote the ending, so a kill between left the migration open for ever | reading; no test aims at that gap | the ending is written first |

For the cancel, refusing it once the destination has loaded the VM was the shorter fix. But then an operator there could
not free memory while the source is out of reach, which we promised. Since then a destination
[only asks the source to cancel](../decisions/asking-the-source.md).

## Runs

| run | migrations | episodes that failed |
| --- | --- | --- |
| seeds 1 to 100, at first | 504 | 35, in which progress fell |
| 1 to 241, after all fixes but the third | 1,200 | 142 and 157; 1 and 238 (a) |
| 1 to 241, after all | 1,200 | 16 (b); 92 and 134 (c) |
| 1 to 100, after (a) and (b) | 504 | none; nor seeds 134, 142, 157 and 238 alone |

In the last, 374 completed, 37 were cancelled, 74 failed (a killed destination, a failing callback or a short timeout),
and 19 were lost with a destroyed host. Of the injected faults, 276 landed in prepare, 105 in precopy, 393 in the
handover, 270 in postcopy and 172 too late. 280 of them followed another at once.

- (a) The harness asked a VMM for a report as it exited. It now waits for the exit.
- (b) The checker wanted `completed` from a source that never heard so before the destination was destroyed, and that an
  operator then abandoned. It now wants `lost` there.
- (c) The destination found too few huge pages, refused cleanly, and the VM stayed. Other runs shared the pool, and unit
  tests resize it without reserving their pages, which is our guess at the cause. Nothing was changed, so the later
  passes do not show that it is gone.

(a) and (b) changed the test, and the second audit checked them.

Two hosts in network namespaces of one machine, on 400 Mbit with no added delay, completed 56 migrations under 31
partitions and pauses of 0.3 to 1.9 s, with no violation.

On a link far slower than `link.rate`, promise 3, on fault time, failed badly. With it set to 25Gbit on an emulated
0.4 Gbit, 128 MiB took 157 and 186 MiB to send, 16 MiB of bulk were queued, and fault p99 was 1,137 and 880 ms. The
pacer has been rewritten since.

# The second audit
It was done by someone else again, who had written neither the system nor its tests.

## Between separate machines
Two VMs of 4 AMD EPYC cores, on Linux 6.18 and 7.3, with TLS, at commit a9911fa. Their link was a tunnel with a round
trip of about 1 ms, whose speed varies.

They moved three busy VMs for 150 s, under 31 faults of 0.5 to 2 s: partitions, some of them one way, and frozen
machines. All 148 migrations completed, and the checker found nothing. By the wall clocks, the faults began in 3
prepares, 21 precopies, 8 handovers and 15 postcopies.

| done by hand, once | what happened |
| --- | --- |
| The destination lost power in precopy | The source's status named it as what it waited for, and the move failed after 15 s. The VM ran on, with its memory right |
| ...and while its VMM loaded the state | The source resumed the VM after 5 s, with its memory right |
| A host was destroyed with a VM in postcopy each way | 20 s later the other said that it waited for that agent, "which has 220 MiB of the VM's memory". All 16 arriving vCPUs waited, with no wrong read. The leaving VM stayed paused. `abandon` ended both as `lost` |

256 MiB of 4 KiB pages with 16 vCPUs, in pure postcopy. No lane reconnected. "Extra" is all that was sent beyond the
memory, framing included.

| link | `link.rate` | Gbit/s in postcopy | extra, MiB | fault p50, ms | p99 | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 400Mbit | 0.40 | 1.2 | 2.2 | 5.2 | 9.5 |
| as it was | 25Gbit | 1.59, 1.63 | 1.3, 1.8 | 1.3, 1.5 | 7.3, 53 | 11, 53 |
| held to 0.42 Gbit | 400Mbit | 0.35 | 1.2 | 3.8 | 6.6 | 7.3 |
| held to 0.42 Gbit | 25Gbit | 0.40, 0.39 | 2.9, 2.2 | 2.4, 2.2 | 51, 52 | 136, 128 |

## Tests that had been changed
| change | as strict? | what was done |
| --- | --- | --- |
| Four of the five in [fault-tests.md](../decisions/fault-tests.md) | yes | The stuck chunk's guest also went from two vCPUs to one, which is stricter: a second could hide that the first was stuck |
| The test's hostile peer connects again (7848a5c) | nearly: it no longer wrote after it had been refused | It writes before and after |
| Chaos waits for a VMM's exit (c76a7d2) | yes | |
| Chaos expects `lost` after `abandon` (c2226d7) | no: it also excused a host that had seen the VM arrive | Only a source that never heard is excused, and a test shows it |
| While the relay holds back a source's ending, it passes on "paused" in its place (6ad1348) | yes: no assertion changed, and what it passed on before amounted to a forged handover | |
| Lending's budget (9e5567c) | yes: the same count of loans, and still an equality | |
| Tests fixed at seven lanes (`seven_lanes`) | yes, but then no test of link faults ran with the default number | All of `test_links.py` runs on 8 urgent and 6 bulk lanes, but for one test that needs free urgent lanes. The hostile peer needs a free lane too, and stays at seven |
| The test of zero pages lost the vCPUs that read them (242a415) | no | They are back. 20 runs on a saturated machine sent 0.126 to 0.141 of the memory, where 0.25 is allowed |
| A half-sent 1 GiB page may cost 1.2 times its size on the link | looser than needed | The limit is now 1.05. Five runs gave 1.002 to 1.007 |
| Simulator: a frame with any requested block is urgent | no: bulk could hide behind one block | Only if all are requested |
| Simulator: the pacer gets longer to adapt on slow links | no | 50 ms again |
| Simulator: each socket holds a round trip | no: it enlarged them even at 25 Gbit, with many lanes | 4 MiB as in the agent, unless a channel's lanes together hold less than a round trip. The operator's part is now [documented](../../docs/configuration.md) |
| Simulator: framing, queued urgent data, a load that times out, a source left with nothing | yes: they allow only for what the link or the lost host takes | |
| Simulator: once throttled, a link counts as slow for good | **no, and still not** | See below |
| A planted bug of lending was dropped with the code that it changed (e305321) | no | It is planted again, and caught |

The system passed all that was made stricter, with one exception. Requiring a recovered link to run at 85% of its full
rate after 50 ms fails 3 of seeds 1 to 10,000. In seed 8092, a throttle of 9 ms left a quiet migration so slow that a
fault took 29.6 ms where 7.99 would do, 380 ms later, and 20.8 ms after 530. The pacer speeds up only as it sends, and
it holds back urgent frames too. That is the system's fault. It is not mended, the check stays lenient, and the promises
list it as a limit.

The planted bug `dead_agent_heard` had stopped being caught. It needs a dead agent's frame to arrive after its
successor's, which chance hardly gives. One seed in 50 now adds a VM that aims at that, and seed 190 catches it.

## The last runs
All ran on a saturated machine. The core did not change between the two commits.

| run | at d49dd51 | at 57737ad |
| --- | --- | --- |
| `./dev chaos`, with lending | 505 migrations from seed 15689055: no violation | 500 from seed 500353734: no violation |
| `./dev chaos qemu`, same seeds | 20 moves, all 16,526 writes there | 20 moves, all 17,326 writes there |
| `./dev sim --seeds 100000` | from 4124267501: all pass | from 1: **seed 95426 fails** |
| planted bugs | | all 23 caught |
| `./dev fuzz`, 10 minutes each | no finding in 0.4 to 14 million inputs, nor in an earlier run | |

Of the 1,005 migrations, 739 completed, 96 were cancelled, 136 failed for a reason that the checker accepts, and 34 were
lost with a destroyed host. After one more fix of the agent (ec01e8b), 507 more from seed 277031959 showed no violation.
Every test that the promises name exists.

**Seed 95426** has 590 KiB of bulk ahead at 1 Gbit, 360 ms after a throttle ended. Both agents had restarted during the
throttle. One migration's first frame, `Hello`, then waited 30 ms behind the other's frames, so its `PathClock` took
that queue for part of the path's delay. Its frames therefore looked punctual, and the pacer believes the most punctual
report. So a queue of about 4 ms stood, and drained only because we send 0.2% under the link's rate. The longer time to
adapt, which this audit undid, would have hidden this. It is a fault of the system, it is not mended, and the check
stays. One cure may be to send more slowly for as long as the least delay that a migration has measured keeps falling.

## Open
- A p99 of 52 ms when `link.rate` is 60 times too high. Seed 95426 and the slow recovery above
  [have been mended since](../replaced/pacing-in-noise.md), and the check is strict again.
- Status still gives a rate and a time left while it waits for a destroyed host.
- A source that has handed over cannot be told to take the VM back, even by an operator who knows that the destination
  is destroyed and never ran it. This and the smaller gaps are under "Limits" in the promises.
- Lending, QEMU and the fleet have not run between separate machines.
- Chaos does not assert on speed or try hostile input, and it moves VMs in opposite directions at once only when an
  earlier round has left them on different hosts.

# A check of the changes to tests that nobody had checked
By someone who had written none of them.

| change | verdict |
| --- | --- |
| The second audit's tightenings (3b436db): the hostile peer, `lost` after `abandon`, default lanes, readers of zero pages, the limit of 1.05, and three of the simulator's checks | Sound. Each only adds an assertion, narrows an excuse or lowers a limit. The tests run with the default number of lanes in place of seven, and not with both |
| A planted bug planted anew, and seeds that aim at late frames (d49dd51) | Sound. They use a random generator of their own, so other seeds keep their plans. The bug may be caught by either of two checks |
| The relay passes on "paused" in place of a held-back ending (6ad1348) | Sound. No assertion changed |
| The test of convergence allows a pause of 10 s (60c4169) | **Too weak.** The whole VM can be sent in that time, so it passed even if the scan of the paused VM proved no page clean. It now asserts that only chunks which the guest writes are looked at after the pause, and fails with such a scan |
| The test of the lab's clean-up ignores [claims on huge pages](../decisions/reserving-huge-pages.md) that have ended (6ad1348) | **Too weak.** It passed if the pages were never given back, and nothing tested giving them back late. An ended claim may now remain only beside a live one of its page size, and a test on a fake pool follows the pages until the last claim ends |

Two fault tests changed with the outcome `unknown`, and that change is still to be checked by someone else.
`test_a_source_that_returns_without_the_vm_is_not_taken_for_its_memory` and chaos `hosts_tell_the_truth` wanted `lost`
from a host that was abandoned with only its disk left. Both now want exactly `unknown`.

**The link emulator fell behind.** On a machine with four times more work than cores, chaos seeds 454081506 and
658144684 failed: the source could not reach the destination for 15 s. With the emulator at nice 10 beside two busy
loops, the code from before these fixes failed alike, and 277 dead connections stood in the emulator's accept queue. It
woke a worker and waited for it once for each connection, more slowly than lanes try again. It now hands over all that
wait at once, and the same trial completes. That change too is still to be checked.

# The audit of the fleet
Someone who had not written it made 15 checks of what [docs/fleet.md](../../docs/fleet.md) promises, in
[promises.py](../../lab/fleet/promises.py). A test shows that each can fail. `./dev chaos fleet --audit` records every
command, answer to a request for a reboot (FleetLock), guest callback and migration. Meanwhile a scripted operator
repeats commands, detaches, presses Ctrl-C and tries a host's certificate. To the faults of plain chaos it adds a frozen
etcd, and one that is restored from an old snapshot, with and without the planners' death. No run lost or doubled a VM,
or rebooted a host early.

The *intent* is what operators have asked for, which etcd and the hosts store. A *roll call* is the time in which a new
planner only listens to hosts. A *grant* is leave to reboot, and a host's *turn* is when a rollout drains it.

| what was wrong | how we knew | the fix |
| --- | --- | --- |
| `$PAGEFERRY_FLEET` overrode `--fleet` in `drain`, `hosts` and others, so an order could go to the wrong fleet | on separate machines | the variable is read once, as the default |
| A command that began while the planners were down never reached them | a new test waited 120 s | it waits on the broken channel, which lets gRPC connect again |
| `uncordon` of a rebooting host stopped it counting as out of service, so repeating it was not safe | reading; then seed 1 had two hosts of a rack out | only `--dead` does that now |
| A host that was cordoned during its turn was still drained and rebooted | reading; then seed 1 | it loses the turn |
| A new planner forgot earlier failures, and missed moves that ended before it, even a lost VM | seed 1 counted 34 of 54 moves | agents report their latest endings to a new planner, and the intent says which were counted |
| A move that paused the rollout during a roll call made an old intent outrank the hosts' newer one | reading | judging waits for the roll call |
| A planner that had heard no host took orders on an empty etcd, which then outranked every cordon and grant | reading, then reproduced | it refuses, and a late host starts another roll call |
| After an abort and a new rollout, hosts still rebooting into the old patch counted as having the new one | reading | a grant counts only for the rollout that made it |

Each move has to be counted once. Writing each to etcd would have made eight times as many writes. With an
acknowledgement from the planner to the agent, a move would count twice if the planner died just after storing it. So
each host's entry in the intent holds digests of the counted ids, which has neither drawback.

| run, on a saturated machine | moves | result |
| --- | --- | --- |
| seed 1, before the fixes | 54 | 3 of the 15 checks fail |
| seed 1, after the first fixes | 57 | one fails, by a mistake of the recorder (a) |
| seeds 1 and 2, before the last fix | 54, 59 | all hold |
| seeds 1 and 2115518549, after all | 57 and 1 failed, 57 | all hold |

The runs on separate machines are in [fleet-evidence.md](fleet-evidence.md#on-separate-machines). Rollouts that pause
themselves, and a move that outlives etcd and every planner, have system tests instead.

(a) The recorder took the CLI's JSON error for a planner's reply, and so thought that a refused order had been obeyed.
It now leaves errors out, and the check is unchanged. That is still to be checked by someone else.

The tests with planners now run under ThreadSanitizer. All that it reported was inside OpenSSL, gRPC or httplib, or was
a new stream that gRPC hands to another thread. Those are suppressed for these tests alone, so a race whose stack has
one of gRPC's stream callbacks would be missed.

# The third audit
By someone who had written none of it, of all that came after 2f7e8b2 except the fleet and lending. The machine had
about ten times more work than cores throughout, so no time here means anything.

| what was wrong | how we knew | the fix |
| --- | --- | --- |
| **A running VM was lost**, even in precopy, if it punched a hole and the kernel had no page to fill it with. The agent's read got SIGBUS, and took that for a shrunk file | reading, then reproduced on a full tmpfs | lanes then read the file, where a hole is zeros. Only a short file loses the VM |
| Each lane that reconnected sent a large device state again from the start. With 12 MiB on 0.2 Gbit and a reset every 250 ms, it took 86 MiB if the bulk channel was reset, and failed if both channels were | reading, then reproduced | it begins again only when every lane has broken, and from the part that was next: 21 and 32 MiB, and both complete |
| No lane stayed up if a round trip was over 200 ms: the destination timed out before the source could reply to its first frame | a scenario, and reading | a new lane has the same timeout there as at the source |
| The benchmark's runner refused links under 10 Mbit, and failed if the source's agent died as a VM started | scenarios | it clamps `link.rate`, and asks again |

[The hash of blocks](../decisions/fingerprints.md#the-hash) is sound. NH's four shifted passes collide once in 2^128 for blocks of
one length, GHASH over two blocks adds 2^-127, and what is stored is hashed from a private copy.

## Runs
Chaos had no guest that rewrites a log buffer, and no balloon, scrape, dry run, report or new certificate, so `--lively`
adds those. Whether its log buffers really get left for postcopy was not observed.

| run | result |
| --- | --- |
| `--lively` from seed 1, with the first three fixes | 103 migrations, 4,586 scrapes, 95 dry runs, 742 reports, 361 reloads, 3,662 balloon steps: no violation |
| `--lively` from seeds 1000 and 2000, after all fixes | 133 and 80 migrations: no violation |
| seeds from 1 without it and without lending; one agent and all guests of wire version 1 | 55 migrations: no violation. That agent refuses a VMM with today's library |
| `./dev chaos qemu` | 9 moves and a cancel, all 6,278 writes there |
| ten unusual scenarios | no wrong byte. Seven end right, one of them with the runner's fix. A round trip of 600 ms is beyond the default `link.silence`, which the promises now say. For two, see below |

## Open: a starved destination may never be reached again
With 12 VMs and agents killed four times, migrations failed in most runs, "out of reach for 15 s", and their VMs stayed
at the source. Up to 1,853 dead connections stood in the agent's accept queue, and its thread got 49 ms of a core in
3 s. The agent now drops callers that have hung up before the TLS handshake, and most lanes wait longer once an outage
has lasted 2 s. In runs that failed, the queue peaked at 383 to 1,056 where it had at 1,230 to 1,606, **but the scenario
still failed**. It also failed with a realtime thread and a queue of 120, which was not kept. The rest of the cause is
unknown, and may be the link emulator. A scenario of a 1 GiB page and two blackholes failed alike once, and passed when
it was run again to watch it. Both need a quiet machine. When the load had fallen to about a third, the 12 VMs moved in
both of two runs, which proves no fix.

## Changes to tests
| change | as strict? |
| --- | --- |
| `unknown` in `test_a_source_that_returns_without_the_vm…` | Yes: still one exact outcome, and the true one |
| `unknown` in `hosts_tell_the_truth` | Nearly: it believed the agent's own claim that it had only its disk. The record must now show that agent killed, and a test shows it |
| How the link emulator accepts connections (8f4a51c) | Yes. No limit or seed changed, and new connections still suffer lasting faults. But the agent's own accept queue can fill too, as above |
| The test of the packages hands over at 200 Mbit | Yes. Every fault still falls in postcopy at 10 Mbit, which is asserted, on memory without zeros. A handover at 10 Mbit is no longer tried |
| A test matches the refusal of a ledger by the words "go back to the last agent"; the test of certificates resets the connections | Yes, as they stand: only that refusal has those words, and a reset makes every lane shake hands anew. Their earlier forms were never committed |
| Simulator: a recovered link must run at its present rate | Stricter |
| Simulator: 3 MiB of bulk ahead allowed, waits not checked, an idle link excused, and a joining host counted as a disturbance | They apply only to the new families of seeds. Other seeds keep their plans and limits |
| Simulator: `latecomers` replaced the test of seed 95426 | Yes, since a planted bug proves it. The seed is a test again all the same |

This audit's own changes to tests are still to be checked by someone else: the tighter `hosts_tell_the_truth`, the new
text of the planted bug `state_sent_once`, and the simulator's timeout for a new lane.

## A check of b645470, 28932f9, a494c57 and eea44d3
No wrong answer or hang was found, and their tests are as strict: the stuck state's test waits in vain without its fix
(3 of 3, stopped at 35 s), and `hidden_queue` is still caught. 100,000 ordinary seeds, 30,000 `latecomers` and 8,000
`hiccups` pass. **Open: 2 of 10,000 `sources` seeds break "bulk ahead"**, as they did before a494c57. In 71006413
(641 KiB) a source sends bulk while other sources' faults are still queued, seemingly because the time it had reserved
for them ran out first. In 71007597 (513 KiB) a source sends single probing frames into a queue of 16 MiB, and waits
only 5 ms for each. The late acknowledgement of one probe is taken for the next one's, so the queue passes for short.
That is mended: each acknowledgement is now judged by when its own frame was sent. Of the same 5,000 seeds from
71005000, only 71006413 still fails.

# The fourth audit
By someone who had written none of it. The list is [the promises](../../docs/promises.md), with those of lending, QEMU and
the fleet. All seeds were fresh, and the 16 cores had several times more work than they could do. Real processes broke
no promise. **The simulator found one broken, which is open.**

| run, and its seed | at 7e6a43a | at d57d2b2 | at eea44d3 |
| --- | --- | --- | --- |
| `./dev chaos`, with lending: migrations | 404 from 506985609 | 500 from 2554364 | 501 from 875078383 |
| `--lively` | 207 from 902208590 | 251 from 522319066 | 253 from 190572534 |
| `chaos qemu`: 20 moves, and writes that were all there | 16,172, seed not kept | 19,710 with 896023001 | 13,498 with 192983656 |
| `chaos fleet --audit`: moves | 62 with 1785419999 | 59 with 661897358 | 57 with 3127717229 |

At eea44d3 the simulator passed 100,000 seeds from 1532956108, and 1,000 each of `latecomers` and `hiccups`. It caught
every planted bug.

## Open: with several sources, the bound on bulk is now and then broken
`./dev sim --family sources` fails 3 of 9,000 seeds from 1872902395: 1872904355, 1872907446 and 1872907624. A fault
meets 577 to 644 KiB of bulk, where 512 are promised. All three have storms. In the first, six hosts had held bulk back
for a storm, and the queue formed as it ended. Our guess is that they all begin again at once. At d57d2b2 three other
seeds of those failed, so the pacer's last change is not the cause. The check stayed, and
[it has been mended since](../replaced/faults-still-due.md).

## Page lending's second design
This is [taking lent pages back in rounds](../decisions/page-lending.md#the-second-design). Reading found no wrong read, lost write
or deadlock. As a stress test, the guest was changed to write records of 16 KiB to 1 MiB by `pread()`, mostly with
`O_DIRECT` and also across huge pages, so that threads had pages pinned for I/O while they waited. Some runs had a
budget of 512 KiB or four spans. All 460 moves on 2 MiB pages, with 2,085 killed agents, and all 8 on a 1 GiB page, with
76, ended with every byte right and in one mapping. That guest was not kept.

## The starved destination
The scenarios of 12 VMs and of a 1 GiB page each passed 8 of 8 runs, at a load of 45 to 98. The first also passed 4 of 4
beside 50 or 100 busy loops on six cores, so its failure was not reproduced. But it crawled. With 100, the one thread
that does TLS handshakes was nearly always runnable and got 5% of a core, and the emulator's threads 3%. Lanes kept
timing out, and each connected again.

| `link.silence` | lanes that went down | seconds for the first VM |
| --- | --- | --- |
| 250 ms | 1,135 and 793 | 57 and 33 |
| 2 s | 99 and 52 | 5.3 and 3.3 |

That is likely what failed before, and [it has been mended since](../decisions/slow-destination.md). The one failure with a 1 GiB
page stays unexplained.

## Changes to tests
| change | as strict? |
| --- | --- |
| Planted `loan_after_recall`, `recall_during_a_loan` and `state_sent_once` | Yes: the same bugs, caught by the same checks |
| Planted `new_agent_lends_from_a_recalled_span` | Yes, but it plants a hang, as it did before. It is now `seals_forgotten_by_a_new_agent`, and only "it ends" counts. The simulator missed the bug of the old name in 40 s of seeds, and `ANewAgentKeepsTheSpansAndLendsFromNoneThatIsSealed` catches it |
| Three cases of `LendingTest` | Two are. In `ARecallWaitsForTheLastLoanAndNoneFollowsIt` the round would have hidden a late loan, so it now ends first. No unit test noticed a held loan that follows a recall: one does now, and a planted bug |
| `hosts_tell_the_truth` | Stricter: it only narrows an excuse |
| The simulator's timeout for a new lane | Yes. It mirrors the agent, and no check changed |
| The family `sources` is checked from 50 ms after a host joins | No older seed is touched. But the promises spoke only of "a round trip or two", and checking from 10 ms fails 14 of 1,500 seeds, with up to 1,025 KiB. They now give the 50 ms |
| The fleet's recorder leaves errors out | Yes. No reply has a field `error`, and exit codes are still recorded and checked |

This audit's own changes to tests only add or narrow checks. Nobody else has looked at them.

# The audit of afd0814
By someone who had written none of it, of all that changed in `src` after eea44d3. The list is
[the promises](../../docs/promises.md), with those of lending, the fleet and the threat model. All seeds were fresh, and
the 32 cores had up to seven times more work than they could do. No run showed a wrong byte, a hang, or a VM in two
places.

| what was wrong | how we knew | the fix |
| --- | --- | --- |
| After a blackhole of over 2 s in precopy, the pass stood still until 10 s after the cut. [The lane that waits longest for an answer](../decisions/slow-destination.md) had connected during the outage, and its frames were in flight | reading, then a scenario: 11.1 s of precopy in 7 of 7 runs | it gives up once a later call is answered promptly: 4.6 to 4.7 s. 36 of 36 VMs still reach a starved destination |
| A thread that touches a hole punched at the destination in postcopy waits until the end. It is no different at 6f2a77f | a trial: about 2.3 s, with every byte right | the VMM is now [told not to](../../docs/vmm.md#what-the-vmm-must-keep-to) |
| Chaos wanted a migration to recover after its destination had obeyed a cancel, and then lost its disk before the source heard. The source said `failed`, as the promises allow, and the VM stayed | `--lively`, seed 918409960 | the checker excuses just that, and a test shows its bounds |

## Runs
All came after the first fix. Except in the first two rows, the episodes were drawn anew for this audit, and then played
and checked as ever. Those draws were not kept.

| chaos | migrations | first seeds |
| --- | --- | --- |
| as it is, with lending | 704 | 113896964, 819003551 |
| `--lively` | 362 | 149857311, 918409939 |
| 1 GiB pages | 43 | |
| 4 KiB pages that precopy leaves mostly clean; a third with balloons | 539 | |
| the same in four regions of 4 KiB and 2 MiB pages, most with lending | 354 | |
| storms of up to 300 vCPUs, with cuts of the urgent channel | 285 | |
| outages of up to 3.2 s | 283 | |
| one agent from 6f2a77f, in both directions, or either version at each restart | 565 | |

Of these 3,135, only the one above failed a check.

| other runs | result |
| --- | --- |
| `chaos qemu`, on 4 KiB and 2 MiB pages | 80 moves, and all 105,596 writes there |
| `chaos fleet --audit`, seeds 2243554317 and 3086548793 | 112 moves, and all 15 promises held |
| seven scenarios with failures, one of them with three sources | 78 moves in 42 runs, all right |
| a hugetlbfs that is 2 to 510 MiB too small, with lending and without | 24 clean refusals |
| the simulator | 200,000 seeds from 3228921005, 4,000 of `sources` from 2045916629 and 30,000 from 3911789409, 10,000 of `latecomers` and 3,000 of `hiccups`: all pass |

Fault times were not judged, and nothing ran between separate machines.

## Changes to tests since 6f2a77f
| change | as strict? |
| --- | --- |
| `test_a_long_outage_makes_most_lanes_wait_longer_for_an_answer` was replaced | **No.** An agent whose lanes never stood by passed the new test. One more system test now catches that |
| `Faults.PagesThatAreWaitedForArePlacedFirstAndOnce` was replaced | **Nearly.** It dropped the case of a waited-for page between two runs of clean pages, which only the simulator still caught. That is back |
| `note_kept` in the simulator and the fuzzer | Yes. Sealing twice, placing an unsealed page and leaving a waiter out were each planted, and the simulator caught them within 20 seeds |
| The test of a late probing frame went with the code that it tested | Yes. Its seed, 71007597, passes, and four others are now tests |
| The simulator's lanes use the agent's `Reconnector`; two planted bugs match new source text | Yes. No check changed |
| Waits for events, logs, ledgers, answers and a hello; the rig's timeout for a new agent | Yes. No assertion changed, and three now see all events or the whole log |
| Two tests raise `local.reattach_time` | Yes in what they assert. They no longer depend on the default of 1 s, and so no longer try it |
| The watchdog's thread is frozen only as it polls | Narrower: a thread that is stuck with a lock in hand is no longer tried by chance. The assertions are the same |
| ThreadSanitizer lost a suppression, and skips the fingerprint's inner loop | The first is stricter. The second is looser, but that loop only reads |

Someone who had not written them read this audit's own changes to tests, and found them sound: that system test, and the
checker's excuse, which needs a cancel at the destination, its VMM's exit, a lost disk and that one reason.

## A check of 94f3fbc and 12d85f8
By someone who had written neither. 940 migrations of chaos from seed 118025637, none on 1 GiB pages, and 69,000 seeds
of the simulator broke no promise. The relay's tests are as strict as they were. The change to the link's scheduler caps
the wait behind lost frames and does not remove it, so a rare seed may still break "fault service".

# The audit of the dirty log, thin VMs and shortages
An independent audit wrote its own guest, dirty log and checker, and moved VMs of up to 5 GiB under kills, stops, cuts,
cancels, shortages, broken VMM connections and failing logs. It found no wrong byte, and no VM was lost whose VMMs
lived. The machine was busy, so times were not judged.

| build | moves | faults | moved | stayed | lost, or waiting for an operator, after a VMM was killed |
| --- | --- | --- | --- | --- | --- |
| several, from 9ad2c1c on | 4,712 | 4,385 | 4,383 | 255 | 74 |
| a322c7e | 790 | 744 | 750 | 34 | 6 |
| 82c2d5a | 620 | 554 | 587 | 25 | 8 |

The checker caught a flipped bit, a log that drops writes, and four bugs planted in the agent. One more run, of 736
moves, is left out: the audit's guest punched holes at wrong offsets, and its checker waited 6 s for a timeout of 15 s.
Both were corrected, and the same seeds passed.

The earlier defects are gone: a lack of descriptors that destroyed a VM, a reboot granted to a host with a VM, a
forgotten grant, a cancel that destroyed the only copy or never freed the destination, thin VMs whose holes were
allocated, and snapshots without memory. On a322c7e a guest that checks its own memory also made 120 moves under QEMU
7.2.

| found | now |
| --- | --- |
| An ending that could not be saved was never saved again. After a restart, a cancelled move's destination kept its memory for ever | Mended in 14bb4bf, and checked again |
| The stand-in guest's dirty log had come to start with every bit set. All 54 tests of the log then passed with an agent that forgets writes from before the log | Mended in b1f5dc5: that agent fails a test |
| No test reached the refusal of a QEMU that neither runs nor is paused | 360c901 adds one |
| `WithALogPassesThatGainLittleGoOnWhileTheyAreCheap` kept its limit, but its passes had been changed to grow by 0.5% in place of 1% | It is less strict, and hid a fault. See below |

The other tests that were replaced are as strict as before, or follow a promise that changed. Chaos excuses more, but
only in a round that met the fault.

Not tried: fault times, hostile peers, QEMU 10, disks and devices under QEMU, libvirt, NUMA, rollouts, and separate
machines.

## What was mended
| finding | the fix | how we know |
| --- | --- | --- |
| The unsaved ending | The history tries a record again each second, and as the agent stops. A kill before the next try still loses it | `test_a_cancel_that_could_not_be_saved_is_saved_after_the_shortage`: the case that stops the agent failed before the fix, and the case that kills it fails without the retry each second |
| The log with every bit set | With `log_starts_empty` it starts with none: in the log's tests, and for half of chaos's VMs. Benchmarks keep KVM's start | The agent that forgets earlier writes fails `test_writes_of_a_first_pass_without_the_log_arrive`. The test with a killed agent still passes, since a new agent takes no block for clean |
| The refusal that no test reached | `test_a_vm_that_has_panicked_stays` | It fails without the refusal, on QEMU 7.2 and 10 |
| Passes that grew by 1% or more went on until their budget was spent | Eight in a row that grow end precopy. The old limit of 53 ms at 1% stays unmet: it assumed that precopy waits four passes for an improvement, and eight give 54.1 ms | `WithALogEightPassesInARowThatGrowEndPrecopy` failed first. No benchmark was run again for it |

## The check repeated on be794f0
1,244 moves under 1,230 faults gave no wrong byte, and lost no VM whose VMMs lived. The checker flagged one move, which
is not mended. The source was out of descriptors when the move completed, could not save the ending, and was killed
before it had. The VM runs at the destination, but the source lists the move as waiting for its VMM until an operator
abandons it. That is the case left open above. The cure would be for the source to ask the destination.

# The audit of deltas, the throttle, the new link and libvirt
An independent audit of all that changed after 8cf4a75, with two guests and a checker of its own. The machine had up to nine times more work
than cores, so **promise 3 and other times were not judged**. No run showed a wrong byte, a lost VM, or a VM in two places.

- **A guest on the C API** keeps a checksum of each block, and checks it before each write. It updates rows, shifts them by words, zeroes words,
  restores earlier contents, and crafts slices whose tags collide. Tags were kept, asked for, or both. Agents were killed, stopped, made short of
  resources, and restarted on old or empty disks, and links were reset, silenced, stalled, corrupted, slowed, lossy and shared with tenants.
- **A guest on one KVM vCPU**, moved by `virsh migrate`, checks its memory likewise. All its copies append a count to one file, so a second run shows as a repeat.

| promise | what the record had to show |
| --- | --- |
| 1, 2 | Each block is right whenever it is read, and all are after each move. No page is placed twice |
| 4 | Each move ends within 90 s of its last fault, and none fails without a fault or a cap |
| 5 | After an accepted cancel the VM runs on at the source, and the destination never runs it |
| 6 | Runs never overlap, each begins at the write where the last one ended, and no agent dies by itself |
| The throttle and the log | No limit unasked or while paused. Both are off after each ending, and a limit lapses with its agent |
| Caps and status | No pause on a forecast over the cap, no more bytes than a rate cap allows, and progress never falls |

The checker caught a flipped bit, a log that drops writes, a throttle that stays on, and a second `resume`.

| runs | moves before the last fix | after it |
| --- | --- | --- |
| 4 KiB, 2 MiB and mixed pages, on both kinds of link | 1,855 | 720 |
| 1 GiB pages | 6 | 18 |
| `virsh migrate`, half with `--postcopy` | 416 | 101 |
| 3 separate machines, with partitions, loss and killed agents | 241 | |

| what was wrong | how we knew | the fix |
| --- | --- | --- |
| After a move had ended with frames in flight, the host's next one crawled at about 20 Mbit, until it had sent as much as those before it. The link's schedule is reset when the last move ends, and late news of an old frame then lay in its future, which closed the window | A move of 32 MiB took over 98 s. We first blamed the measured rate, BBR and the rate cap. A trace showed negative bytes in flight, in 5 of 8 slow moves, and two more had the same crawl | Slots from before the reset are ignored: `LateNewsOfAMigrationThatHasEndedDoesNotCloseTheWindowOfTheNext` failed first |
| With `--postcopy`, a destination that lost its QEMU and its record between the offer and `cont` left the whole VM paused for ever. libvirt, `cancel` and `abandon` all refused | One move under libvirt, then a script | That offer ends after `migration.peer_timeout`: `AnOfferWithPostcopyEndsWhenTheDestinationIsLongOutOfReach` failed first |
| On a link of 50 Mbit the new control never found the rate, and its queue grew to 7.7 MiB in 10 s. After a slow spell it came back to 16 Gbit, not 22 | The replaced tests, run with their old figures | Their author mended the control, and restored the figures |
| A source whose libvirtd dies in postcopy may keep its paused copy, which the guide did not say | 4 moves. `virsh resume` did not run it | The guide says to destroy it |

With the limit of 90 s cut to 12 to look for the crawl, 12 episodes exceeded it before that fix and 3 after. Those three were on their sixth to twelfth pass,
at 145 to 416 Mbit. The checker was itself wrong twice. It expected a throttle to be lifted in a paused VM, where the API makes no such call. And it flagged a
VM that stayed because loading it needed a 1 GiB page, which takes longer at 1 Gbit than `migration.pause_timeout`.

Reading the patches, the tags, the differ and the destination's writing of patches found no way to a wrong byte or a memory error.
Not tried: the fleet, hostile peers, killed VMMs, disks under libvirt, and a Linux guest.

## Changes to tests since 8cf4a75
| change | as strict? |
| --- | --- |
| `PacerTest` became `FlowTest` | **Not at first:** a link of 0.2 Gbit for 0.05, 15 Gbit for 22, a stall of 5 ms for 20, and 150 ms to settle for 50. All are restored |
| The tests of `BulkWindow`, `BulkShare`, `Intake` and `PathClock`, and two of the pacer's, went with their classes | **In part.** Grants have new unit tests. The window, overtaken frames and reports out of turn are left to the simulator, which missed the crawl above |
| The planted bug `hidden_queue` moved from the family `latecomers` to `packets`, and any of three checks may catch it | **No.** Nothing now shows that `latecomers` can fail |
| `LetsAQuietVmSendAPageAheadOfAStorm` watches 0.7 ms, not 1.6 | Yes in meaning. It fails at 1.6, but urgent frames now wait behind less, and 0.7 ms is the whole page that the quiet VM is owed |
| The tests of `Switchover` on rewritten memory were replaced | They follow a new design, and cannot be compared |
| The simulator's old seeds and half of chaos's now also draw patches or asked tags | The checks are the same or more, but a seed that once showed a defect may no longer meet it |
| An `Ack` with an endless time became one with a negative delay | Slightly less: the upper bound is not tried |
| Eight bulk lanes by default, new frames and fields, and chaos's excuse for an unmet cap | Yes. The excuse needs a cap |

## What was restored
Someone who had written neither the code nor the tests then went through that table.

| what was lost | what checks it now |
| --- | --- |
| The window closes when the link stops, and holds one round trip of the granted share | `WindowTest` and `Window`, in `pacer_test.cc` |
| Stuck frames count only until they are overtaken | `StuckFramesCountOnlyUntilTheyAreOvertaken`, `FramesThatWereLongOvertakenHoldNothingBack` |
| Reports out of turn | `NewsOfAnOvertakenFrameNeitherOpensNorClosesIt`, `ReportsThatComeOutOfTurnDoNotHideASlowerLink` |
| The upper bound on an `Ack`'s time | `RefusesFramesThatAreWrongInThemselves`, which now tries the grant's bounds too |
| A bug for `latecomers` to catch | `queue_taken_for_the_path`: a greeting that came through a queue is believed for good. 10 of the first 130 seeds fail. `hidden_queue` fails none of the first 200 there |
| `test_writes_of_a_first_pass_without_the_log_arrive` had come to expect half of memory sent, and either half would do | It checks that each block of the quiet half has arrived. All of memory would be wrong to expect, as a slow first pass sets the other half aside |

The new unit tests passed at once, and caught each of six bugs that were planted by hand in `Pacer`, `Flow` and `Capacity`.
**Two behaviours of `BulkWindow` are gone, and so have no test.** It waited longer after each frame with which it tried a stopped link, where
`Pacer` does not back off. And it added nothing to overdue frames while those ahead of them arrived, where each acknowledgement now makes room.
The seed that called for the latter still runs, as `sim_lost_queue`.

The same reader found no fault in the two fixes above.
- **The reset.** `position_` outlives it, so it tells old slots from new. The schedule of a grant belongs to one migration, and is never reset.
- **The timeout cannot run a VM twice.** It acts only before `HandedOver`, and writes `Failed` to the source's ledger, after which a late claim is
  ignored. A destination runs the VM only on the source's `HandedOver`, or on an operator's `take-over`. The model has no such timeout, but it has the manager
  take an offered VM back at any moment, which is the same step.

`./dev chaos --packets --seed 3 --migrations 1`, which had hung on a crowded machine before the first fix, was run once at a load of 107 on 32 cores.
It kept every promise, in about 13 s.

### Repeated on the final code
The same checker ran again on commit 823406f, after the round's last fixes: 448 moves under 381 faults, 288 of them with deltas, and no promise was broken.
`./dev chaos libvirt --seed 1` kept every promise in 100 moves, on a commit from before those fixes.

One thing is unexplained. On c119f54, the commit that first asked for tags, one guest under libvirt could no longer be moved, and the destination reset every lane.
It was seen once, no log was kept, and it has not come back.

# The audits of 5427586 and of its cures
An audit and a trial under Nova found two ways to a wrong byte, a tenant that could take another's domain, a fallback in the clear, and two ways to lose or double a domain.
Auditors who had written no cure then repeated each recipe and varied it. The recipes held each time. **The variations found something new in each of four rounds.**

| commit | found | cure |
| --- | --- | --- |
| 60fbfa2 | A tenant's domain of the same name took a VM | libvirtd is asked for the UUID |
| | A paused move was undone after virsh had succeeded | [The offer stands](../decisions/libvirt-handover.md#a-domain-that-arrives-paused) |
| | A retried `savevm` got into the switchover, and QEMU aborted | Those commands are disabled meanwhile |
| | A guest that kept breaking its log kept any pass from ending | [The tries run out](../decisions/clean-blocks.md) |
| dc82e1c | The order of a VMM that had exited still counted, and a dump ran the guest | d4b8e15 |
| a939dc8 | A hard reboot of a paused copy ran the VM twice | Only libvirt runs the source after "completed" |
| | With the tries used up, a move never ended | More tries, where only the log can end precopy |
| | Another monitor's change of a capability hung the switchover | The command is disabled while the adapter saves |
| | A domain named after another's UUID kept that one from its agent | Odd names are looked up first |
| | A `virsh resume` that has failed stays a claim, so with two more faults the VM is lost | **Only documented.** To withdraw a claim would race with the handover |
| 0c3b617 | Our first cures of the log and the capability were wrong. A try after every pass kept precopy going, and a cancel does not end `x-colo` | Those in the rows above |

Each time that a cure needed a cure, we had patched the case in hand. What helped was a rule: never act for libvirt once it has heard "completed",
and keep another monitor out instead of recovering from it.

The cures under libvirt were checked at 0c3b617: 195 tries of its chaos and 33 cases by hand, with no breach. The last two were checked at 51a187d: about 300 moves
with a meddling monitor or under faults, and none. QEMU 10 now and then crashes as it quits while a monitor is busy. It does so without pageferry too, in 6 of 393 tries.

## After the pause in ranges
Three short audits in a row, each by someone who had not written the code. None found a wrong byte or a lost VM.

| commit | what ran | what it found |
| --- | --- | --- |
| 36695b4 | 79 moves with kills and stalled bulk, and a review | [A precopy that hung on one core](../decisions/priorities.md#two-hangs-that-this-brought). A hostile destination could abort the source by claiming an older version while a range waited for the link. A loan could miss its rescue. Two checks had become weaker |
| ed2aaa6 | 30 moves with 71 kills around the pause, and agents on one core | A postcopy that hung on one core |
| 5debafa | 63 moves, 33 with opened ranges, with kills around the pause. 368 on one or two cores, and 105 under mixed faults | Eight VMs that outwrite one link took 3.7 s a pass where the wire needs 2.2, and overran the audit's time limit. That is not explained |

All but the last are mended. None of them tried QEMU, libvirt, or promise 3's timings.
