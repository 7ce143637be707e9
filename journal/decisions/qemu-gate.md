# Holding back an operator's `cont`

**Problem.** QEMU obeys every monitor, also during our migrations. A test with a guest that counts in its memory showed
two dangers: `cont` ran a source that had given its VM up, and `system_reset` wrote a ROM image into memory that was
being sent.

**Options.** Undo such a command afterwards, take the memory away, disable the commands, hold QEMU's big lock, or wait
inside QEMU's own hooks.

**Choice.** The hooks. Such a command waits in them for as long as the VM is not this host's. The code calls this the
*gate*.

## The options that lost
| option | why not |
| --- | --- |
| Stop the VM again on the `RESUME` event | It has run by then |
| Take the guest's memory away | QEMU crashes, and a source that has yet to hand over cannot take the VM back |
| Disable the commands in QMP | The human monitor and the debugger do not go through it |
| Hold QEMU's big lock | No monitor answers for all of postcopy, and a `cont` can still slip in before the lock is had |

## How it works
QEMU exports its hooks for a change of run state and for a reset, because its modules need them. It calls both before
any vCPU runs. Our adapter registers first, before `main()`, and waits in them while the VM is not this host's. Until
somebody gives such a command, QEMU behaves as before.

The wait holds the big lock, so it must not begin while QEMU still writes or reads the device state: that would never
end. In that moment the source lets the command pass and fails the move, and the destination exits.

QEMU 9 and later make a QOM object of each reset handler, which is not possible before `main()`. The hook was at first
left out there, and under QEMU 10 the test then saw a reset wipe the counter. It is now added once the machine is built,
which is still before the handler that writes ROM images.
