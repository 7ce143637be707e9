# Under libvirt, the VM changes hands on libvirt's `cont`

**Problem.** pageferry hands a VM over as soon as the destination has loaded it. libvirt believes that the source is whole
until it has itself said `cont` at the destination, and whenever one of its daemons restarts, it kills the destination and
resumes the source. An early trial lost the VM that way in 4 runs of 4.

**Options.** Leave ownership to libvirt, as QEMU does. Or let the destination run the VM on its own, and have the source ask
before it resumes. Or let the source resume on its own, and have the destination ask before it runs.

**Choice.** The destination asks. The source *offers* the loaded VM, libvirt's `cont` *claims* it, and only then does the
source hand it over. It is the same with and without postcopy. It adds one round trip to the downtime, and no stage.

## The options
These were weighed against libvirt 9.0's source, and only the chosen one was built.

| who decides | the source's `cont` | the destination's `cont` | what goes wrong |
| --- | --- | --- | --- |
| libvirt alone | always works | always works | If the reply to its Finish call is lost, libvirt runs both. Only locks on shared disks prevent that, and `--copy-storage-all` has none |
| The destination | needs the destination's word | always works | The usual failure is that the destination has died or is cut off. The source is then whole, and stays paused for good |
| The same, but after a timeout the source obeys libvirt | works after the timeout | always works | A cut just after the destination's `cont` runs the VM twice |
| The source | works unless the VM was handed over | needs the source's word | Chosen. The source is in doubt only for the one trip in which its word travels, as it is without libvirt |

The price: if the source's host dies between the offer and the claim, some milliseconds, the destination has all of the VM
and does not run it. QEMU's own migration would. `pageferry take-over` is the way out.

## What counts as libvirt's decision
| libvirt says | where | it means |
| --- | --- | --- |
| `cont` | destination | Claim |
| SIGTERM, so that QEMU exits | source | Hand over. A domain that is to stay paused gets no `cont`: [see below](#a-domain-that-arrives-paused) |
| The reset of QEMU's capabilities, after "completed" | source | Nothing: [see below](#a-domain-that-arrives-paused). A new `migrate` after it is refused |
| `cont` after "completed", within libvirt's job | source | Keep, [once that reset follows](../bugs/libvirt/cont-by-the-monitor-loses-a-paused-domain.md) |
| `cont`, or that reset, at any other time | source | Keep. If it is too late, `cont` fails, and this QEMU exits once it is not needed, so that libvirt lists one copy |
| `migrate_cancel`, before "completed" | source | Keep. That includes "postcopy-active", which a restarted libvirtd cancels |
| `migrate_cancel`, after "completed" | source | Nothing, as in QEMU. libvirt goes on to the destination, and ends the source if that succeeds |

Three details close the gaps that reading libvirt's recovery code showed.
- **Disks are taken before the claim.** A `cont` that fails on a locked disk makes libvirt kill the destination, and after
  a handover that would lose the VM. If the claim has no answer within a second, the disks are let go again: the source may
  want them back, and be unable to say so. [That could spoil a disk](../bugs/libvirt/claim-wrote-the-disks.md), so they are now taken on the source's promise.
- **One command at a time, also across connections.** A libvirtd that restarts while `cont` waits is not greeted until that
  has ended. Otherwise it would find the domain paused, and kill it just as it starts to run.
- **No timeout ends the offer of a whole VM.** libvirt may end the source without a `cont`, so a source that gave up by itself could be ended
  in favour of a destination that never gets the VM. At first that held with postcopy too, and [the audit](../measurements/audit.md#the-audit-of-deltas-the-throttle-the-new-link-and-libvirt)
  found a VM that stayed paused for ever. There libvirt waits for the move to complete, so giving up is safe.

One gap is known from reading: once the VM is offered, the source's `cont` waits for the source's agent, however long that is down.

## A domain that arrives paused
At first its claim was libvirt's reset of the destination's capabilities, the last command before it ends the source. An independent audit lost the domain in two ways.
A libvirtd that dies after that reset, and before it has noted the end of its job, kills a paused domain when it returns. And libvirt ignores a reset that fails,
as it did when `abandon` had ended that QEMU, and ends the source all the same.

| option | why not |
| --- | --- |
| Leave paused domains to QEMU's own migration | Their memory would travel in the clear, and neither QEMU is told of `--suspend`, which needs a rule anyway |
| Keep the claim, and let the source take back a VM that never ran | It needs the destination's word, just when the destination has failed |
| Hand over when libvirt ends the source's QEMU | Chosen. With `cont` it makes one rule: the VM changes owner at the first step that libvirt cannot take back |
| The same, and hold QEMU's SIGTERM until the handover is through | It would spare the last row below if the agent is back within libvirt's 10 s. Not worth taking over a signal in QEMU |

What libvirt 9.0's source does with such a domain, and what follows:

| who dies, and when | libvirt | the domain |
| --- | --- | --- |
| The destination's libvirtd, until Finish has ended | kills the destination when it returns, and keeps the source | stays |
| ...before the reply to Finish has arrived | keeps both, and resets the source | stays paused on both hosts, until one copy is resumed or ended |
| The source's libvirtd or virsh, before Confirm | resets the source, and may keep both | the same |
| The source's libvirtd, in Confirm | ends the source when it returns | moves |
| The destination's agent, or the link | ends the source | moves once they are back |
| The source's agent, between the offer and QEMU's exit | ends the source, and with it the ledger | is whole at the destination, and waits for `take-over` |

Our first cure still took the source's reset for "keep" in those two middle rows, as the old rule had. The audit of the cure killed the source's libvirtd between Finish and Confirm:
virsh exited 0, and the source then ran the guest again. With a cut link and a `take-over` on virsh's word it ran twice. A reset is no step that libvirt cannot take back, at either end.

The audit of that cure found two more. We had let a new `migrate` mean keep, but `virsh dump` is one too, and ran the guest. And an agent that was stopped while the source's copy was
resumed and then destroyed obeyed the dead QEMU's order to keep the VM, and so lost it. Orders of a VMM that has exited are now dropped.

The audit after that destroyed the destination's paused copy and started it anew, as a hard reboot does. The source saw its peer fail, and ran the guest by itself: twice again.
These defects were one: we acted for libvirt after it had heard "completed". Now a VM that stays after that stays paused, and only libvirt's `cont` runs it.
It costs what it costs natively: if the source's libvirtd is down then, the guest waits for it, or for an operator.

A restarted agent cannot settle that last case, since its disk may not show that the VM had run on at the source. Nothing but its manager may end a copy that was offered whole,
so `abandon` is refused there, and the source takes no request to keep the VM once it has offered it.

## Without postcopy
The pause waits until a pass shows that the rest fits in libvirt's downtime, which is [the cap on postcopy](../../docs/cli.md)
with a cap of zero and no deadline. `--auto-converge` allows that cap's throttle. QEMU pauses as soon as the rest fits. We go on while each pass
still takes a quarter off it, since that shortens the downtime. The offer then waits for the last block.
As in QEMU, the downtime is a forecast: a guest that bursts after the last pass waits longer. If it waits
`migration.pause_timeout` longer, the move fails and the VM stays.

[The comparison with QEMU's own precopy](../measurements/libvirt-evidence.md#without-postcopy-against-qemus-precopy) is on SQLite.

A QEMU whose dirty log we do not trust would have all its memory compared in the pause. Without `--postcopy`, such a domain
goes by QEMU's own migration.

## Postcopy only on the manager's order
A setting, `early_postcopy`, once let pageferry begin a permitted postcopy by itself. Nova knows of a postcopy only if it has ordered it. In a trial its
timeout fell within one, it recorded the instance as failed at the source, and the usual hard reboot started a second copy. A warning would have left
that one line of configuration away, so the setting is gone.

## How we know
- The model has a manager that may want the VM on both hosts. With a second attempt it had passed 40 million states and
  3 GB when it was stopped. A manager starts one VMM, so with one attempt it takes 0.6 million. It finds each planted bug.
- The simulator's family `managers` passed 200,000 seeds with 682,130 mishaps, and finds three planted bugs.
- One seed in the first 105,000 showed a limit. The rest of a paused VM's memory travels as bulk, so it yields to the faults
  of other VMs. At 1 Gbit, one fault of 1 GiB outlasted `pause_timeout`, and the move failed with the VM safe at the source.
  That is still so, and the simulator allows it on such links.

## Wrong guesses
- The plan was a new mode only for moves without `--postcopy`. libvirt's recovery cancels a migration in "postcopy-active"
  too, as long as it has not called Finish, so both modes need it.
- The first version told libvirt "completed" early for a paused domain in postcopy. libvirt refuses that combination.
- It also resumed the VM at once when a move failed in "pre-switchover". A libvirtd that was slow to look then waited for ever
  for the VM to stop, which the chaos runs found. The VM now stays stopped until libvirt continues or cancels, as in QEMU.
- With `--auto-converge` under TCG, 1.2 MB of dirty memory was forecast at 917 ms. The dirty log there waits for every vCPU, and
  the throttle had them asleep. That wait no longer counts. A limit of 20 ms at 50 MiB/s is still not met by that guest, whose
  passes stay at 3 to 9 MB under the tightest throttle (one run, on a very busy machine).
