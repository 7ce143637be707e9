# Where the truth of a migration is kept

## The problem
An agent can be killed between any two instructions, and may come back with an old, empty or full
disk. Yet it must know who owns the VM, and which pages the guest may already have written to. The
plan was for each side to write and sync a record in the middle of the handover.

## Options
1. **The disk decides.** Two syncs fall inside the blackout, and a slow disk stretches it without
   bound. Worse, it does not answer the question: a destination whose restored disk says "not yet
   mine" may have run the VM since. So the VMM would have to remember as well, and then there are
   two truths to reconcile.
2. **The VMM's library decides**, by keeping the state in its own variables. Each step of the
   handover then costs a round trip to the VMM (about 150 µs), a hung VMM blocks it, and bitmaps
   that change 12,000 times a second cannot be kept that way.
3. **Shared memory that the VMM holds.** The agent makes a memfd, the ledger, and the library only
   keeps its descriptor. A store to it is at once as durable as the VMM.

We chose 3. The argument is one of shared fate: a record exists to stop one particular process from
running, or from being overwritten. If the host loses power, the record is gone, and so are that
process and its memory. Nothing that the record guarded is left to go wrong. This departs from the
letter of the design, in which the source syncs before the destination may run. The first move of a
16 GiB VM had a blackout of 3.3 ms, with no disk in it.

The disk still has one job: to answer for a VMM that has exited. It is believed only on endings,
since an ending never changes, and an old disk can lack one but never hold a wrong one. A destination
syncs its ending before it tells the source or lets the VMM exit.

## What followed from it
- **No control messages.** With each side's stage in its ledger and only ever rising, the handover
  needs no requests, replies or retries. Each side repeats its stage on every lane.
- **No resynchronisation.** We had planned a frame in which a reconnected destination lists what it
  has. The source's ledger holds that already, and errs only toward sending twice.
- **Cleanness is left out on purpose.** A scan's result is lost if the agent dies before storing it.
  Rather than detect that, no restarted agent knows any page to be clean. The fingerprints are in the
  ledger, so this costs a comparison and no bytes.

## A hole found on paper
A destination restarts with an empty disk, and a delayed `Hello` reaches it before the VMM that runs
the VM has attached again. It begins the migration anew, fails for want of a VMM, and says so. The
source would take that for a refusal and run the VM a second time. Hence the *berth*: a random
number for each attempt of the destination, of which the source believes only one.
