# Taking QEMU's dirty log

> **Partly replaced.** The log is now used on [more versions](newer-qemus.md) than two, and on [a vendor's build](unknown-qemus.md) that passes a trial.

**Problem.** Under QEMU all memory was hashed after the pause, since a disk read with `cache=none` escapes the kernel's
write tracking. QEMU knows every block that is written, but no monitor command hands that out. Also, the migration by
which our adapter gets the device state ignores RAM, and yet took time in proportion to RAM with the guest stopped.

**Options.** Go on hashing; read the dirty bitmap that QEMU keeps for its own migrations; or read the one that it keeps
for displays.

**Choice.** The migration bitmap. The adapter calls the functions that QEMU exports for its modules, on the two versions
whose source we read. It watches for everything that could spoil the log, and if that happens it gives the log up until
the agent starts it again.

## Reading it
A guest of 768 GiB that writes nothing, under KVM with shadow paging, on a busy machine. A stand-in for the agent drove
the callbacks. These are the ranges of three runs, or six for the old adapter, in ms:

| | QEMU 7.2 | QEMU 10 |
| --- | --- | --- |
| `STOP` to the end of the device state, old adapter | 49 to 50 | it could not move a memfd |
| the same, with the log on | 10 to 11 | 14 to 16 |
| the same, with no log | 3 | 3 to 6 |
| reading all of the log after that | 8 to 9 | 8 to 9 |
| the first pass, in which everything is dirty | 608 to 677 | 595 to 639 |
| a pass in which nothing is | 16 to 20 | 17 to 18 |
| turning the log off after a cancel, under QEMU's big lock | 276 to 351 | 221 to 250 |

- **The old 50 ms.** A migration turns KVM's log on for ignored memory too. That log starts with every bit set, nobody
  cleared it, and QEMU merged it with the guest stopped. With our log on, precopy has cleared it. With none, the
  backends are marked as not migratable, and KVM never logs them. That mark cannot serve for both, as devices' writes to
  such a block are not logged.
- **The last read** takes no lock and clears nothing: it reads QEMU's bitmap where it lies, and relies on the sync that
  ends QEMU's own migration. So it cannot wait for the big lock behind [a `cont` that we hold back](qemu-gate.md). An
  earlier trial through QEMU's function took 28 to 42 ms.
- **The first read is not thrown away.** It says that all is dirty, which the agent assumes anyway. So memory is
  write-protected just ahead of the copying, and not all at the start.
- **A sync** of KVM's log into QEMU's bitmap comes at the start of each pass. More come within a pass, but take at most
  a twentieth of the time.
- **The display's bitmap** would have been ours alone, so that no migration could take its bits. But vhost leaves out
  memory that is logged that way. This was read, and not tried.

## What may spoil it
| cause | how it is known |
| --- | --- |
| Another migration, or `savevm` | They are [kept out](#sharing-it-with-qemus-own-migration). QEMU's precopy notifier covers the thread of one that has just failed |
| `loadvm`, which writes memory with no mark | The reset that it begins with |
| A slot is removed | A memory listener |
| `write()` or a hole in a backend's file | inotify |
| A balloon that is plugged in and out again | It leaves no sign, so QEMU is told to discard nothing while the log is on |

Before each cause, the tests write to memory through a second mapping, which the log cannot see. With no cause the log
is believed, and `--verify` counts that write as the one missed block.

We also watched for the log being turned off, since its flag is that of `set-vcpu-dirty-limit`. That command needs a dirty ring, with which we keep no log,
and nothing else in 7.2 or 10.0 clears the flag. So the check could not fire, and went. A test gives the other commands that stop a log, and ours stays right.

Under TCG a vCPU marks a block dirty, sees the mark, and then stops trapping writes to it. If we clear the mark in
between, later writes would go unseen. We read that in the source and never saw it. So the traps are set a second time,
once every vCPU has left its translated code.

## Sharing it with QEMU's own migration
At first we asked only whether another migration had spoiled *our* log. An independent audit showed the reverse: we took marks that QEMU's
migration needed, and it completed with old bytes. Our test had sent its stream to /dev/null. With the stream loaded into a second QEMU, the copy
was stale in both orders, on 7.2 and 10, under KVM and TCG.

| option | |
| --- | --- |
| Look for another migration before each read | A read takes no big lock, so one can start in between |
| Put the marks back once we notice | Its last sync may have come first |
| **Hold the migration blocker while the log is on** | QEMU decides under its big lock, both ways: it takes no blocker while it migrates, and starts nothing while it has one |

The price is that a snapshot is refused during precopy, and so the blocker has to be down when anyone hears of the ending. The agent's `End` had
no one waiting for its answer; now the agent waits, for up to 2 s. Under libvirt the proxy can end a job without the agent, so it turns the log off
itself, and lets no late order turn it on again. Without that, `virsh save` after an abort with a stopped agent was refused.

Two more holes were found by reading. [Their tests](../../tests/qemu/test_qemu_log_races.py) came later, and each fails with its cure taken out:
- `loadvm` lets go of the big lock after its reset. A log that started just then would miss both the reset and the writes. So `start` ends with
  a monitor command, which QEMU answers only when `loadvm` has finished.
- If the settings could not be put back, the backends stayed marked as not migratable, and the next move's log would have been empty. They are now unmarked first.

## KVM's clock pages
KVM touches them as each vCPU's registers are loaded, so they would fault one after another. The source asks each vCPU
for their addresses while it still runs, and adds them to [the prefetch hints](qemu-adapter.md#the-decisions). In a test
that holds all memory back, the old adapter never asked for both of a guest's two pages.
