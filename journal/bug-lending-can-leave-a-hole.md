# Page lending can lose a VM whose kernel fails in the middle of an `mmap`

**Open.** No cure was found within lending's design, and none was tried in code. Lending is off unless both the VMM and the operator ask for it, and QEMU never has it.

Found by the audit, among the limits that [the documents](../docs/lending.md#limits) admit.

**How it shows.** If the kernel cannot allocate while it replaces small pages by a huge one, and fails again at once, the library ends the VMM.

**Why it stays.** Taking a page back has to replace a mapping that vCPUs are using. `mmap` and `mremap` both clear the old one before they allocate the new, and Linux has no call that does this or nothing.
While the hole is open, a vCPU that touches it crashes, and another thread's `mmap` may be given it, which the guest would then read and write as its own memory. To go on trying would keep that open for as long as memory is short,
and trade a lost VM for wrong bytes. Stopping the vCPUs first would not keep other threads' mappings out, and is the wait that lending is there to avoid.

The two other limits have the same root, that the page changes under its users. The kernel shows a pin, but not a plain reference such as `vmsplice()` holds, so I/O through one cannot be waited for. And a page that stays pinned cannot be taken back without losing the device's writes.
Moving whole pages, the default, has none of the three.

**Tests.** `test_a_lent_page_is_taken_back_unnoticed` is expected to fail, for the hole and for a plain reference. It shows that such a reference is left with the old page, by a read; a write through one was not tried.
`TakeBackTest.WaitsForAPinAndMeanwhileLendsTheRestOfItsPage` shows the wait for a pin.
`TakeBackTest.FillsAHoleThatAFailedMappingLeavesOrElseEndsTheProcess` and `.EndsTheProcessIfAnotherThreadIsGivenTheHole` show it: they expect the process to end.
