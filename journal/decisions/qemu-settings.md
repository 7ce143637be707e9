# Leaving QEMU as it was found

**Problem.** Our adapter gets the device state from one of QEMU's own migrations, with the capability `x-ignore-shared`,
and it left that on. An independent trial found that `savevm` then wrote 381 KiB in place of 197 MiB, with no error.
Also, from QEMU 8.1 on that capability no longer ignores memory in a memfd, so such a VM could not move at all.

**Options.** Restore the settings at once, when the VM is resumed, or when the move ends. Or save the devices without a
migration, which needs no settings.

**Choice.** The adapter notes what it changes, and puts it back on a thread of its own once the VM is resumed. In
between it holds one of QEMU's migration blockers, so that a snapshot is refused instead of being saved without memory.

## The options that lost
| option | why not |
| --- | --- |
| Put the settings back as soon as the stream is written or read | Two more commands in the blackout, and another monitor can still come between |
| Put them back when the agent reports the ending | A dead agent reports nothing |
| Lift the blocker, and then send `migrate` | Another monitor can come between. So the adapter registers a command that does both. [That was not enough](#the-gap-in-the-blocker) |
| Call QEMU's functions for saving devices, with no migration | It needs no settings. But the adapter would carry firmware and video memory itself, check the machine type itself, and skip the devices that watch for a migration |

None of these was built. They were ruled out by reading QEMU 7.2 and 10.0.

## The gap in the blocker
QEMU accepts no blocker while it migrates, so ours is lifted for all of the adapter's migration. We believed that this was safe, since
QEMU runs one migration at a time. An independent audit retried refused commands from a second monitor, and lost the VM. With `savevm`,
QEMU aborted in 11 of 50 moves on 7.2 and 10 of 45 on 10. With `migrate`, 7.2 crashed in 57 of 110. The belief was wrong in three ways:

- `savevm` deletes the old snapshot of that name and stops the VM before it looks for a running migration.
- A migration counts as over once it is marked completed or failed. Its thread still runs then, and the next one takes over its state.
- `loadvm` looks for neither a blocker nor a migration.

| option | |
| --- | --- |
| Put the blocker back past QEMU's check | It takes a write to QEMU's migration state, at an offset that differs between versions. `loadvm` still gets in |
| Pose as a device that cannot migrate | That also takes a layout of QEMU's, and `loadvm` notices only once it has reverted the disks |
| **Disable the commands** | QMP has a function for it. The human monitor's handlers are found in its table by their addresses |

Only the last was built. The blocker stays, since it also stops a snapshot job that was accepted earlier. The commands come back only when
QEMU has joined the migration's thread, and the adapter likewise waits for that after anyone else's migration. Its own command now wants a key.
The test holds that thread each time that it is about to take the big lock. With the old adapter, all of its 18 cases failed.

## A memfd
`x-ignore-shared` ignores only RAM blocks with the flag `RAM_NAMED_FILE`, and QEMU uses that flag for nothing else. No
function sets it, so the adapter writes it, for as long as its settings are in force. At the start it proves with QEMU's
own getter that it has the right bit, and refuses the VM if not. Marking the block as not migratable needs no such
write, but QEMU then stops logging writes to it.

## A paused VM
A paused VM used to be refused, because a monitor can get the disks back after a migration only by running the VM. QEMU
exports the two functions that do it without running it. Whether the VM was running is taken from QEMU's run state hook
at the moment that it stops, and not from an earlier query, so a `stop` that comes in between is kept too.

## Found on the way
- Before each pause the backends were compared by name and size. A DIMM that was replaced by one of the same name and
  size passed, and on 7.2 the move completed with the old DIMM's memory. The adapter now keeps each backend alive, and
  asks whether it is still plugged in.
- QEMU leaves its dirty log on while a VM is stopped. After a paused VM's cancelled move it would have stayed on without
  covering the backends, and QEMU's own next migration would have lost writes. A test shows that, if the step that
  prevents it is left out.

## How we know
With the old adapter, 18 of the first 24 cases in `test_qemu_settings.py` and `test_qemu_gate.py` failed, on 7.2 and 10.
