# The adapter stops the guest before QEMU's migration begins

**Problem.** The adapter gave `migrate` to a running guest, to keep QEMU's set-up out of the blackout. QEMU then stopped the guest from its migration's thread, 20 to over 100 ms after our last look at it.
Independent testers lost the VM, or its writes, in four ways in that time: by [a `stop`](../bugs/qemu/stop-raced-the-save.md), by [a `migrate_cancel`](../bugs/qemu/migrate-cancel-ran-a-guest-without-disks.md),
by [a guest that went to sleep](../bugs/qemu/guest-slept-as-the-pause-began.md), and by [one that wrote its flash](../bugs/qemu/flash-writes-were-erased.md). QEMU's own migration shares most of these.

| option | |
| --- | --- |
| Refuse `stop` and `migrate_cancel` sooner, look at the status again afterwards, and mark the flash as dirty at the stop | Four cures, and the same race is left for each stop that no monitor asks for: a full disk, a debugger, a watchdog. Under libvirt, `stop` and `migrate_cancel` have to get through. Not built |
| Hold QEMU's thread just before its stop, and stop the guest from the main thread then | It would keep the blackout. But no hook is sure to be called there: 7.2 skips its last sync of the log if nothing is left. Not built |
| Stop the guest on QEMU's main thread, look at it, and only then migrate | Chosen. Every move now takes the path that a paused VM's took |

## The rule
From the adapter's own `stop` until the VM is resumed, the guest stands still.

| what would change that | until the state is saved | from then on |
| --- | --- | --- |
| `cont` | Is put off, and counts wherever the VM is resumed | Waits at [the gate](qemu-gate.md) |
| `stop` | Is refused. Under libvirt it has nothing to do | The same |
| A reset, a debugger's `continue`, `migrate_cancel`, the guest's last request to sleep | Fails the move | The first two wait at the gate |

Whatever starts the guest afterwards takes its disks first. A save that fails runs the guest again at once, as QEMU did, since the agent may be down.

## Cost
QEMU's set-up, and its copy of firmware and video memory, are now in the blackout. These are medians of 7 moves of a 16 MiB guest under TCG, three times each, alternately, on a busy machine:

| blackout, ms | QEMU | before | after |
| --- | --- | --- | --- |
| No devices | 7.2 | 9, 10, 9 | 9, 10, 12 |
| | 10.0 | 9, 11, 8 | 10, 11, 10 |
| q35, VGA, a network card, 4 vCPUs | 7.2 | 15, 14, 14 | 19, 20, 18 |
| | 10.0 | 13, 15, 15 | 16, 20, 18 |

"After" also has the new checks of the disks. A large VM under KVM was not measured. It should pay more, since QEMU's set-up syncs the dirty log once.
A stopped guest cannot give up [a failover card](../bugs/qemu/failover-card-held-the-move.md), so that has to be unplugged beforehand.

## What is left
A guest that panics or powers off while its vCPUs are being stopped is taken for one that runs, as after any `stop` and `cont`. QEMU has sent its event by then.
