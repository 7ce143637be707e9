# Work with the last release, and test against its real programs

> **Partly replaced.** The policy stands, but the release is now the commit in [lab/RELEASE](../../lab/RELEASE), and no longer 7d03e6b5.

## The problem
No commit had been called a release, so nothing could ever be deleted. Agents spoke wire versions 4 to 8, with four
gates in the codec, a second form of `CleanRange`, and five flags in the handover for older peers and predecessors.
Those flags sat in the code that decides who may run a VM.

None of it had been run against an older program. Tests rewrote the version number in today's frames, or erased bytes
of today's ledger. That shows that a branch is taken, and not that a real older agent agrees.

## The options
| | for | against |
| --- | --- | --- |
| Keep versions 4 to 8 | Nobody has to upgrade in steps | Each change of the handover has five peers to think of, and none is tested |
| Keep only today's version | The least code | A fleet is patched host by host, so both ends always differ for a while |
| **One release back** | One peer and one predecessor, both of which tests can build | A host from before the release upgrades in two steps |

For the tests:

| | for | against |
| --- | --- | --- |
| Rewrite version numbers in a relay | No second build | It is today's agent at both ends |
| Check the release's binaries in | No history needed | They are large, and tied to one Debian's libraries |
| **Build the commit in `lab/RELEASE`** | It is the real program | 356 build steps, once. A checkout without history skips these tests |

## The choice
7d03e6b5 is the release. Today's agent works with its wire 8, its ledger 5 and its library, and with nothing older.
What users stored is another matter: histories and intents of any age open. Building cannot show that once `lab/RELEASE`
has moved on, so `tests/stored` keeps 26 KB that the programs of two commits wrote.

The tests were written before version 9 had any field of its own, and all passed against the release at once. They found no bug,
and are there for what follows. With four at a time on four cores, a test without QEMU or etcd takes from 1 to 9 s, and each of the other five from 9 to 26 s.

The guests hold a move at the point that a test wants. The relay would be more exact, but it reads only today's frames.

## What looked old, and stays
- **`Marks::epoch`.** Today's agent no longer reads it. The released one takes a gap in it for an agent that kept no marks, and then refuses
  `take-back`. So it is still written, for whoever goes back in mid-move. For the same reason two retired marks stay zero.
- **The annex.** It was made for ledgers with no room for the state, but it also vouches for a route that an operator has named. Only the first use went.
- **`TimeCallbacks`.** The released library sends no times unless it is asked.
- **`peer_too_old` in `explain`**, and records without a number or a presence id. Stored histories have them.
- **The agent's own look for a reboot notice, and its note that a VM was resumed.** The library does both itself, but a VMM may speak the socket without it.
- **Type number 4** is refused and never used again, since the numbers of later frames follow from their order.

A new library under the released agent is not tested. [The guide](../../docs/install.md#upgrades-and-new-certificates) says to upgrade the agent first.

## 17adea34 became the release
Version 8 of the wire went, and so did the planner's reading of what a move waits for, and the package's undoing of `adopt` on the way back to 7d03e6b5.
Two bugs of that way back went with it: it left an adopted host with no QEMU, and a host that had set `libvirt.postcopy_command` with no agent.

Five tests had used the old programs as a tool:

| test | what it needed | now |
| --- | --- | --- |
| Three that boot a twin beside a living VMM | A library that allowed that, and left a note | The twin boots out of the library's sight, and gets the note that libvirt's hook leaves |
| A poorer QEMU refuses the state | An agent that compared nothing | The relay takes the traits out of the `Hello` |
| A VM goes through hosts of the release | A library without a fence | Each of its VMMs has to have one |

Two tests of a QEMU whose adapter tells nothing of its vCPUs were deleted, since no supported adapter is like that.

## b1b81e6d became the release
It speaks the same wire 9 and VMM protocol 3, so nothing refuses 17adea34's programs. They are only no longer tested.

Until now only histories and intents were kept as files, and the other formats were tested against the release's own programs. That ends when those are no longer built. So `tests/stored` now also has what each release's programs wrote of the rest:

| | 7d03e6b5 | 17adea34 | b1b81e6d |
| --- | --- | --- | --- |
| The history and the intent | yes | yes | yes |
| The ledgers of both ends, in the pause | yes | yes | yes |
| The mark, on an image and in the directory | | with odd numbers | with serials |
| Where a VM went | | a link of one line | a link and a file |
| libvirt's attempts, and what `adopt` writes | | yes | yes |

Some tests had used the old programs as a tool again:

| test | what it needed | now |
| --- | --- | --- |
| Those that boot past the guard while no agent answers | A library that ignored the notice, and left a note | The notice and the departure are hidden from today's library for that moment. At the source the boot gets the note that libvirt's hook leaves |
| A boot beside a stopped guest that writes | An adapter that ignored the reservation | The boot runs on a copy of the image, whose mark is copied back |
| A replaced base | A destination that refused only at the load | It has to refuse before anything is sent |

Four expected failures became plain tests. A fifth, of a boot at a destination whose VMM has died, became a test that both libraries refuse that boot.

**What looked old, and stays.** `fleet/released.cc`, the claim's `ties_ids_to_vmms` and a ledger's lack of room for traits are about stored data. A destination still passes over the line on a replaced image, which b1b81e6d's adapter sends. `Marks::epoch` went, since only 7d03e6b5's agent read it.

**A wrong start.** The test of a stored ledger first asserted that the move was still open. The recorded pause is old, so the agent rightly gives it up, and 9 of 150 runs at the source saw that. It now asserts that the VM is resumed.
