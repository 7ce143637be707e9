# Stripes and a rollback

**Decided.** An agent that knows no stripes is given a second mapping of the VM's memory, and the library relays the guest's faults through it.

## The problem
An arriving VM's memory is [dealt out to sixteen userfaultfds](fault-storms.md). If the agent was rolled back to b1b81e6d after that, it heard only one of them. The library woke the other waiters
every 10 ms, and left the rest to bulk. With 128 MiB at 0.1 Gbit the slowest fault took 10,317 ms, all of postcopy, against 15 ms with today's agent as the successor. Memory was right, so the tests of the release passed.
The library also hid the stripes from every later agent, so rolling forward did not help.

Two facts bound every cure:
- A range cannot change its userfaultfd without a moment in which it does not trap. A touch in that moment maps whatever the file holds: zeros, or a page from precopy.
- The released agent reads one userfaultfd, and drops a fault whose address lies outside the regions of the Attach. Nothing can be written into a userfaultfd, and no message asks for a page.

## Options
Only the first and the last were built. The others fail on what is known of the kernel, and were not tried.

| option | why or why not |
| --- | --- |
| Leave it to bulk, and warn in the upgrade notes | vCPUs stand still for all of postcopy |
| Drop the stripes | With one userfaultfd the p99 was 37 ms on thin-storm and 28 on small-page-storm, against about 7 and 6 ([single runs](fault-storms.md)) |
| Use stripes only from the next release on | Safe, and the usual way to keep a rollback working. It loses that gain for a whole release |
| Register the stripes anew while the VMM only waits | A thread that touches memory in that moment reads zeros. It does nothing for precopy or postcopy |
| Do so behind `PROT_NONE` | A touch then ends the VMM, and `KVM_RUN` or a system call fails with `EFAULT` |
| Do so with the VMM stopped | A vCPU that waits for a page in the kernel does not stop, and nor do the kernel's workers |
| `mremap()` a mapping that already traps over the stripe | The kernel drops the registration unless the userfaultfd has `UFFD_FEATURE_EVENT_REMAP`, and the released agent refuses one that has |
| **A mirror and a relay** | Chosen. The guest's mapping is never changed |

## How it works
The Attach names the mirror's addresses, and the mirror is on the VM's own userfaultfd. To the agent it is an ordinary VM whose vCPUs are the relay's threads.
A relay thread reads a fault from a stripe, and calls `MADV_POPULATE_READ` on that page of the mirror. When that returns, the agent has placed the page or has stopped trapping it, so the thread maps it for the guest.
The library thus holds no opinion of its own on which pages are here.

- **The VM's own userfaultfd has no stripe any more**, so there are seventeen. The released agent would read the faults of that stripe and drop them.
- **The relay never fills a hole.** An agent that loses the VM frees its memory, and counts on the trap to keep zeros from the guest.
- **The relay runs only while that agent is connected**, and is restarted for each new ledger. To stop it, the mirror becomes `PROT_NONE` and its waiters are woken, which fails their `madvise()` without a signal.
- **The mirror stays mapped**, since the released agent keeps a session's first addresses when the VMM calls again. If that agent sends the VM on, it would track writes in the mirror and see none, which would lose data.
  So the Attach says that writes are untracked. The mirror's pages are also unmapped on arrival, so that its scans report every page.
- **Lent regions have no mirror.** Lending has replaced their stripes by queues that the released agent knows, and it needs their true addresses. For the same reason lending cannot begin under a mirror.
- **Today's agent refuses stripes in a session that began without them.** That happens only if it replaces the released one between the library's two calls.
- **`Striped` carries the geometry**: the count of userfaultfds, and each region's stripe. A later library can choose others without a new message. The stripes of lending are still fixed.

## Numbers
The case above, 128 MiB of 4 KiB pages at 0.1 Gbit with four vCPUs, timed in the guest. These are single runs on a crowded machine, so only the first row differs by more than noise.

| the successor | faults | median, ms | p99 | slowest | postcopy, s |
| --- | --- | --- | --- | --- | --- |
| b1b81e6d, before | | | | 10,317 | 10 |
| b1b81e6d, through the relay | 388 | 0.34 | 0.9 | 5.4 | 10.8 |
| today's | 387 | 0.30 | 6.3 | 12.2 | 10.8 |

A storm through the relay was not timed. With today's agent the fault path is unchanged: sixteen queues, and the same stripes.

## The warning in the released agent's log
It still logs "a message on the VMM socket is malformed" once for each offer of stripes. The Attach differs by the answer, so the library has to ask first, and that agent logs every first message but Attach, Kept and MayBoot.
A MayBoot with a made-up name could carry the question, and a mark on the socket's file could carry the answer. Both can be outdated by the time of the Attach, so the refusal would have to stay beside them. One harmless line is not worth a second mechanism.

## Wrong guesses
- The first design took relaying for too dear, as "a second mapping of all memory, for a rare case". The mapping is made only in that case, and it replaced the polling, the test for "all here" and the moving of stripes at the end.
- The mirror looked as if it ended with the arrival. It does not, and without the flag for untracked writes the cure would have been worse than the fault.

## Tests
[test_release_stripes.py](../../tests/service/test_release_stripes.py) holds bulk back, and waits until two vCPUs have asked for pages of all sixteen queues. It rolls back while the VMM waits, in precopy and in postcopy, with and without a roll forward, on 4 KiB and 2 MiB pages.
All twelve cases hung before. The file also has 1 GiB pages, lending, the move onward and the keeper. [test_release_qemu.py](../../tests/service/test_release_qemu.py) rolls back under a QEMU in postcopy, and [stripes_test.cc](../../src/vmm/library/stripes_test.cc) has the variants.

The first of these tests hung twice in some 1,500 runs. The search led to [a fault that the source left on a bulk lane](../bugs/transfer/fault-left-on-bulk-beside-idle-urgent-lanes.md), and found nothing wrong in the relay.
