# Page lending could lose writes, or the VM

**Fixed.** Cost: lending is refused to a VMM that maps its memory as usual, with no gap above it. Each MiB or less that is taken back takes 0.35 to 1.5 ms longer, by a probe on a busy machine. That call waits for every core of the host: beside a real-time process with bursts of 30 ms, a tester saw the slowest fault rise from 4 ms to between 16 and 29, and the stall in taking back rise three to five times. By reading, a real-time thread that never yields, with throttling off, could hold it up for good. The lending scenarios were not measured again. Lending now needs `mbind()`, and the library handles `SIGSEGV` while it lends.

Found by the audit, among the limits that [the documents](../../../docs/lending.md#limits) admitted. Lending is off unless both the VMM and the operator ask for it, and QEMU never has it. It has three parts.

## I/O that held a plain reference was left with the old page: fixed
**Cause.** `UFFDIO_MOVE` refuses a pinned page, but not one that `vmsplice()` or FUSE holds by a plain reference. The page was copied and dropped, and what the I/O then wrote was lost.

**Fix.** The kernel's page migration does refuse such a page, and `mbind()` with a policy that names no node migrates even on a host with one node. So pages that are out of the guest's reach are first migrated. One that is refused is put back, and waited for like a pin.

**Wrong guess, and a failed attempt.** This page used to say that the kernel does not show a plain reference. And the first cure did not wake the threads that waited for a page that it put back. They held their references meanwhile, and the take-back never ended.

**Tests.** `TakeBackTest.APlainReferenceStillNamesTheGuestsMemory` and `.LeavesNoPlainReferenceBehindWhileTheyComeAndGo`. Both read through the reference. A write through one was not tried.
The first replaces an expected failure that waited for the page to be taken back while it held the reference. No cure could pass that, since a reference names a small page, and that is no part of the huge one.

## A failed `mmap` left a hole: fixed
**Cause.** `mmap` and `mremap` both clear the old mapping before they allocate the new, and Linux has no call that does this or nothing. A vCPU that touched the hole crashed, and after a second failure the library ended the VMM.

**Fix.** A thread that touches the hole now waits. And the library tries until the hole is filled, if no other mapping can be given it. The kernel takes the highest gap that fits, so that holds if there is a larger one above the region, as there is at a low address.

**Without that gap** lending is refused, before the VM is paused. A first cure left such a VMM to be ended by the second failure. To go on would let another thread's mapping into the guest's memory, and trade a lost VM for wrong bytes.
The library cannot make the gap, since the VMM has mapped its memory before it attaches. `RLIMIT_DATA` would keep out only private, writable mappings, and fail the VMM's own allocations.
And the kernel's own touch of a hole, as in `KVM_RUN`, fails with `EFAULT`, which only the VMM can repeat. The gap is looked for once, so a VMM that fills it, or asks for that very address, can still be ended.
That ending is right, since another mapping then lies in the guest's memory. To look for the gap before each mapping was weighed, and not tried: a VMM that fills it would then hold its move every time, where today the kernel has to fail as well.

**Tests.** `TakeBackWithRoomTest.ThreadsWaitAtAHoleWhichNoOtherMappingIsGiven`. `TakeBackTest.OutlivesTwoFailedMappings` was an expected failure without a gap, and now has one, since `TakeBackWithoutRoomTest.IsRefused`. The failures are acted out.

## A page that stays pinned keeps the move from ending: no fix is possible
A device writes to the physical page that was pinned, and nothing outside the kernel can point it at another. So that page cannot be taken back without losing those writes.
Nor can the move be called complete without it: the file would lack what the guest has written there, and the next move, or any other user of the file, would read stale bytes. And a pin cannot be refused beforehand, since the kernel pins any anonymous page.
It costs only time. The VM runs, all of its memory is at the destination, the status names the wait, and the move ends when the pin does. `TakeBackTest.WaitsForAPinAndMeanwhileLendsTheRestOfItsPage` shows that.
