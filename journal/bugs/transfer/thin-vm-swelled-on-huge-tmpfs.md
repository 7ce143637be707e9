# A thin VM took up to 512 times the room that it was admitted for

**Fixed.**

Found by an independent test. A VM with 8 MiB of scattered blocks was admitted into a tmpfs of 256 MiB with `huge=always`, filled that, and hung in postcopy. A review found that the library would have filled such holes after the move too.

**Cause.** The VM was admitted by its blocks of 4 KiB, but the agent's first write to each 2 MiB took a whole huge page. The library then collapsed each 2 MiB that had any data.

**Fix.** In version 11 of the wire, the source also says how many of its holes are whole ranges of 2 MiB. If the other holes are at most a 32nd of the VM's data, and there is room for them, the VM is promised those too and arrives as before. That is the usual VM, whose source has huge pages.
Any other VM is written through a mapping with `MADV_NOHUGEPAGE`, and the library is told to collapse only pages that have no holes. The choice is in the ledger, so a restarted agent keeps to it.

| option | why not |
| --- | --- |
| Admit every VM by its ranges of 2 MiB | A ballooned VM would be refused by a host that has room for it, or swell on one that has more |
| Always allocate single blocks | Every VM would lose the huge pages in which it has a block of zeros, since zeros arrive as holes |
| Take huge pages until the promise is used up | The rest of the data then goes beyond it |

**Cost.** A VM with scattered holes has fewer huge pages after its move, until khugepaged makes them. So has any thin VM that comes from an agent of version 10, which does not tell where its holes are. A source of a thin VM makes a `cachestat()` call for each 2 MiB with data as a move begins.

**What is left.** A destination VMM that still has the library of fa98b1fa fills the holes after the move, as far as there is room. The host's khugepaged may fill them too, as it may at the source. The test on QEMU failed 3 of about 150 runs until it allowed for what khugepaged has counted. It first waited for that count, which the whole host feeds, and an independent test showed that it then passed on the programs of fa98b1fa. It now allows only 2 s, and fails there again. A round of khugepaged within that time can still excuse the bug.

**Blocks that the guest scatters during the move.** The fix's tester showed that each still took 2 MiB, since huge pages were chosen once, from the first Hello. A VM with 17 MiB of data filled a tmpfs of 64 MiB, and waited in postcopy for memory.
`HugePageBudget` now counts the ranges of 2 MiB that a thin VM takes. Once they exceed its promise by a 32nd, the rest of the VM gets single blocks. That costs a lane one look at a flag for each run of blocks. A guest that grows during its move has small pages for the last of its memory, until khugepaged joins them. At worst a VM takes twice its promise, if the scattered blocks arrive before all its other data.
Changing over at the first frame that fills only a part of a hole would take huge pages from every VM, since that is what each fault in postcopy brings.

**Tests.** `test_scattered_blocks_take_no_huge_pages`, `test_blocks_that_are_scattered_during_the_move_take_no_huge_pages`, and `test_holes_within_huge_pages_are_not_filled_after_the_move` on QEMU. `test_what_the_guest_has_touched_is_mapped_by_huge_pages` shows the usual VM.
