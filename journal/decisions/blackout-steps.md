# Splitting the blackout into steps

**Problem.** In a trial, one move had a blackout of 1.2 s and its twin one of 42 ms, and nothing told why. [The last time](../measurements/blackout.md)
that we wanted to know, we timed the steps by hand. They run on two hosts, in four processes, and partly side by side.

**Options.** Each host could list its steps with their lengths, but those overlap and add up to more than the blackout. Or each moment
could go to the VMM if that is busy, and otherwise to us. But when loading takes 25 ms and the rest of memory 30, that blames
loading, and a faster load would gain nothing.

**Choice.** Each host records when its steps began and ended, by its own clock. [`critical_path()`](../../src/agent/observing/critical_path.cc) gives each
moment to the step that was being waited for. The source knows which that was: if the handover of a loaded VM had to wait for memory, then
memory was the longer branch, and loading is left out.

## One clock
The hosts' clocks are not trusted. Four messages cross during the pause: the state, word that it is loaded, the handover, and its answer.
None arrives before it left, so each bounds the clocks' offset from one side, and we take the middle, as NTP does. That is right to half a
round trip, and keeps the steps in their order.

The VMM times its own callbacks, on the clock that it shares with its agent. That tells a slow callback from a VMM that was busy or stopped. A VM outlives
upgrades, and both ends of [its socket](../../docs/formats.md#the-socket) refuse what they do not know. So the times are a message of their own, which the agent
asks for: an older library refuses, and an older agent does not ask.

## Real moves
The middle one of three moves each, in ms, on a busy machine. The stand-in guest has 1 GiB of huge pages and a dirty log, on 25 Gbit.
The others are small Linux guests, of which libvirt's has the usual devices, with 16 MiB of video memory.

| | stand-in guest | QEMU | libvirt |
| --- | --- | --- | --- |
| commands to the VMMs, and waiting for them to begin | 1.3 | 3.8 | 6.4 |
| the VMM gets ready, while the guest still runs | | 29.9 | 132.7 |
| it stops the guest and saves its devices | 0.2 | 4.7 | 13.7 |
| the last log and scan | 0.6 | | |
| telling of clean memory, and the rest of memory | 2.4 | | |
| sending the state | | 1.4 | 2.4 |
| loading it | | 9.8 | 25.8 |
| waiting for libvirt's `cont` | | | 13.3 |
| the handover | 0.4 | 1.0 | 0.4 |
| resuming | 0.2 | 1.6 | 0.1 |
| unexplained | 0 | 0 | 0 |
| all | 5.0 | 52.1 | 194.5 |

That stand-in guest itself counted 4.3 ms. In another move under libvirt, QEMU's `STOP` and `RESUME` were 56.3 ms apart, and the steps
other than getting ready made 56.5.

## Wrong guesses
- **That the pause callback is when the guest stops.** The first explanation of an ordinary move under libvirt blamed 142 ms on stopping the guest, and
  advised a look at its disks. But QEMU saves its devices by a migration of its own, and the guest runs while that is set up. So a VMM may now say when
  its vCPUs stopped, and the time before that gets no verdict. Precopy has ended by then, so what the guest writes meanwhile is left for the pause or for
  postcopy. Why it takes four times as long under libvirt is not known.
- **That faults during `resume` could be counted as those during `load` are.** By then the vCPUs fault too, and the agent cannot tell whether the callback waits.

## Passes
A second copy of the stop rule, to say why it had decided, would drift from the first. So `Switchover` and `Source::decide` return their reason where they
returned a flag. On 1,000 seeds, the simulator's figures and counts of events were the same before and after.
A move can make thousands of passes, and 24 entries are kept. The first four and the latest eight stay as they are. Between them, neighbours with the same
decision are summed up first, so one broken log among 5,000 passes still shows.

## Steps within a callback
QEMU's pause callback flushes the disks, waits for libvirt, saves the devices and looks at the disks, and `explain` calls all of that stopping vCPUs and I/O. Each has another cure.
So a VMM can name parts of a callback by `pageferry_note_step()`, which gives four more steps: `source_manager`, `source_disk_check`, `fence_mark` and `destination_disk_check`.
Their times are one more message that the agent asks for, since the one that there is cannot grow. The callback itself is not split: its order is what keeps a VM from running twice.

A fifth lies in no callback. Under libvirt the destination's QEMU takes its disks between the source's promise and its own acceptance. With 64 disks on slow storage that was 395 ms of 765,
which `explain` called handing over, and blamed on the link. The destination's core sees both ends of that wait, and records it as `taking_disks`.
