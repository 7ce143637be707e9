# Ownership is decided by pure functions, on evidence that is read first

**The problem.** Nine stores bear on who owns a VM. `agent.cc` joined them in 1,374 lines that no unit test, simulator or model ran, and answered "is this copy stale?" in four places. The simulator had a host of its own, which knew nothing of boots. Seven English sentences were matched to make decisions, so rewording one could let a stale copy run.

**The choice.** `core/ownership` has the rules, `agent/evidence` the reads, and `agent.cc` only makes and stops the agent's parts. The rules moved in five commits that were meant to change no behaviour.

## Evidence as a value, or as an interface
| | for | against |
| --- | --- | --- |
| An interface that the rules ask as they go | Keeps every read and its order by construction. A simulator could let things happen between two reads | The order stays hidden in `\|\|` and early returns, which is how it came to be feared. Tests need a fake |
| One value for everything | Simplest | Two decisions need opposite orders: a VM that leaves goes from a VMM to a migration, and one that arrives goes the other way. And each lane's hello would pay for all reads |
| A value for each kind of decision (chosen) | The order is that of the fields, which C++ enforces for designated initialisers. A test is one line | Some facts are read that the path taken does not need |

Only the last was built. Each old path's reads are a subsequence of the new order. The lanes of a first attempt are `is_routine()`, and read only the ledgers and one record, so a reconnect in postcopy costs what it did.

The rules have a `Move` of their own, and not the API's message. That costs a conversion of 30 lines, and keeps protobuf out of the core and the simulator.

## Enums on the wire
A `Hello` goes out before the peer's version is known, so it has the old flags too, and they are derived from the purpose. A `Reject` has no version, so its refusal is simply there or not. The shim also reads ledgers and records that the release has left, whose remark is only in their reason. Deriving the remark from our own reason as it is sent would have needed no mark in the ledger, but would have left the words in charge.

## What the simulator shows
The family `boots` leaves a VM without a VMM and boots it on one of its hosts: with or without a note, while the agent is up or down, and with any harm to its disk. An operator then tries `retry`, another destination or `take-over`. Seven planted bugs each run the VM twice within the first 60 seeds. An eighth, by which any other attempt supersedes one, fails a move at seed 1418.

Without them, 2 of the first 20,000 seeds ran it twice. Both were the simulator's fault: its agent left the note of a boot only for a migration that it had picked up, while the real one goes by the notices. That shows what the note is for, if the disk is empty and the boot has come and gone before the keeper attaches. With that mended, 40,000 seeds pass.

**Not shown.** The check before a `retry` at the source has no planted bug, since the handover looks for the boot again. The simulator does not run `work_out_ending`, a manager's evidence, or the resume of a VM that was left paused, which have unit tests. In 12,000 seeds it did not notice a superseded attempt that lived on, nor a failed attempt whose ending was laid on the next: unit tests and system tests have those. Nothing happens between two of its reads, so their order rests on the system tests.
