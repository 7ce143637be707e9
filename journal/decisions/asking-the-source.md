# Only the source can say that the VM stays

**Problem.** A source whose VMM dies after the pause can still send the VM, but cannot run it. An independent audit
cancelled such a move at the destination. That freed the only copy that could run, and printed that the VM ran on at the
source.

**Options.** When a destination is told to cancel, it can decide alone after a check, or hold the VM back until the
source has decided, or only ask the source.

**Choice.** It only asks, and the source answers as it would its own operator. The same review changed five more steps
that could not be undone and rested on no proof.

## The options
| option | why not |
| --- | --- |
| Decide alone until the state has arrived | The source may have paused and lost its VMM while the state is on its way. A test stops there, and the old code failed it |
| Promise not to run the VM, and keep it until the source answers | A cancel could then still win against a handover that is on its way, as before. But a source without a VMM then has to release the destination from its promise, and a promise that can be withdrawn is no proof |
| Ask, and meanwhile go on with the migration | Chosen. A cancel that crosses the handover is now refused. The destination no longer has to wait for the source to confirm a cancel |

The caller waits 3 s for the answer. After that the API says `DEADLINE_EXCEEDED`, which in gRPC means that the order may
still take effect. A plain reply would have let a client take the VM for safe.

## The same mistake elsewhere
Listing [the steps that cannot be undone](../../tests/README.md#steps-that-cannot-be-undone) showed five more that rested
on no proof.

| step | it rested on | now |
| --- | --- | --- |
| The destination gave up before loading | A timeout | No timeout applies once it has heard of the pause |
| It gave up in loading | Any error, even its agent's lack of a descriptor | It asks the source to keep the VM, and tries again |
| Both hosts discarded the VM | One `resume` that failed | It is tried again every second |
| The destination freed a whole VM | The source's report that it had lost its own copy | An operator decides. Running it unasked would be wrong too: whoever abandoned the source was told to boot the VM afresh |
| A restarted source called the VM lost | Its VMM's death, though the destination had loaded the state | It hands over, if it has heard that the state was loaded |

One gap is left: a destination that is cut off before it hears of the pause times out, though the source's VMM may have
died since. Closing it takes a round trip before every pause, or a destination that never frees memory by itself.

## A destination that is never told the ending
A destination that was out of reach when a move ended keeps the VM's memory until it is told. The source kept trying to
tell it from its [ledger](ledger.md), but the VM's next move replaces that. Refusing the next move would keep a VM on a
host that has to be drained, because another host is down. Having the destination call the source would need ports to be
open both ways. So the history on the source's disk notes which destinations have yet to be told, and `Farewells` calls
them.

## Taking over
A destination that had all of a VM, but whose source had died before handing over, waited for ever. No timeout can tell
a dead source from one that is cut off, so only an operator may say so.
[The model of the handover](../../lab/model/README.md) shows both cases: if the operator is right nothing breaks, and if
not (`BUG_SOURCE_WAS_NOT_OFF`) the VM runs twice. It grew from about 5 to 18 million states. A source that learns that
its running VM was taken over raises an alert and stops nothing, since it cannot know which copy clients have written
to.

I expected the simulator to catch a source that grants a cancel without a VMM. 100,000 seeds did not, since two failures
have to fall into one handover. One seed in 50 now aims there, and finds that bug when we plant it.

## The count of pages that were placed twice
This counter must stay at zero. But it rose whenever the kernel mapped a page anew, which it also does after collapsing
or swapping it. It now counts pages that a frame completes after they were mapped. That is the mistake that would
destroy the guest's writes, and the kernel's `EEXIST` used to hide it.

## Naming the waiting threads in a migration's report
Under KVM, the threads that wait for pages are the kernel's workers. I first looked for `kworker` in their names, and a
real move still listed eight bare thread ids: its VMM ran in a pid namespace, as in a container, and I had left that
case out. The agent now lists the VMM's threads by their numbers in that namespace, and any other thread counts as a
worker.
