# Where the state of a migration is kept

**Problem.** An agent can be killed between any two instructions, and may come back with an old, empty or full disk. Yet
it must know who owns the VM, and which pages the guest may already have written to.

**Options.** Keep that record on disk, in the VMM's own variables, or in shared memory that the VMM holds open. The plan
was the disk: each side would write and sync a record in the middle of the handover.

**Choice.** Shared memory, which we call the *ledger*. It outlives the agent, lasts exactly as long as the VMM that it
describes, and puts no disk in the blackout.

## The options in detail
1. **The disk decides.** Two syncs fall inside the blackout, and a slow disk stretches it without bound. Worse, it does
   not answer the question: a destination whose restored disk says "not yet mine" may have run the VM since. So the VMM
   would have to remember as well, and then there are two records to reconcile.
2. **Our library in the VMM decides**, by keeping the state in its own variables. Each step of the handover then costs a
   round trip to the VMM (about 150 µs), a hung VMM blocks it, and bitmaps that change 12,000 times a second cannot be
   kept that way.
3. **Shared memory that the VMM holds.** The agent makes a memfd, the ledger, and the library only keeps its descriptor.
   A store to it is at once as durable as the VMM.

The argument for 3 is one of shared fate: a record exists to stop one particular process from running, or from being
overwritten. If the host loses power, the record is gone, and so are that process and its memory. Nothing that the
record guarded is left to go wrong. This departs from the original design, in which the source syncs before the
destination may run. The first move of a 16 GiB VM had a blackout of 3.3 ms, with no disk in it.

The disk still has one job: to answer for a VMM that has exited. It is believed only on how a migration ended, since
that never changes, and an old disk can lack an ending but never hold a wrong one. A destination syncs its ending before
it tells the source or lets the VMM exit.

## What followed from it
- **No control messages.** Each side's step in the handover (its *stage*) is in its ledger, and only ever rises. So the
  handover needs no requests, replies or retries. Each side just repeats its stage on every connection.
- **No resynchronisation.** We had planned a frame in which a reconnected destination lists what it has. The source's
  ledger holds that already, and errs only toward sending twice.
- **Which pages are clean is left out on purpose.** The kernel reports a write only once, so that is lost if the agent
  dies before storing it. Rather than detect that, no restarted agent takes any page to be clean. The
  [hashes of what was sent](fingerprints.md) are in the ledger, so this costs hashing memory again, and no bytes on the
  link.

## A bug found on paper
A destination restarts with an empty disk, and a delayed `Hello` from the source reaches it before the VMM that runs the
VM has attached again. It begins the migration anew, fails for want of a VMM, and says so. The source would take that
for a refusal and run the VM a second time. So each *attempt* of the destination has a random number, and the source
believes only one attempt.
