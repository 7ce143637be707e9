# Zeros filled a thin VM's holes, and the full tmpfs was taken for the loss of its memory

**Fixed.**

Found by an independent test, in two ways. Each time the destination's tmpfs had room for the VM's data but not for its size, and in postcopy both hosts said `lost`: "the VM's memory was cut short".
- The VM's region shared a file with another VM.
- The destination's agent had no descriptor for two seconds while zeros arrived.

**Cause.** Three mistakes met.
1. `GuestMemory::allocated_bytes` counted the blocks of the whole file. A neighbour's pages made an empty region pass for a preallocated one, in which zeros are written and not punched. The same count spoiled the check for room, a source's count of its holes, and the count of the huge pages that a VM lacks.
2. When a punch failed, all of the frame's extents were overwritten, and so were the holes among them.
3. A write that found no page raised SIGBUS, which breaks the agent's mapping for good. Any broken mapping was taken for a file that had shrunk.

**Fix.**
1. A region of small pages that has only a part of its file is counted by `cachestat()` on its own range. The kernel cannot count a range of hugetlbfs, so there a VM in a shared file lacks what its claim has yet to allocate.
2. After a failed punch only blocks that hold data are overwritten, each after `allocate()`. If that fails, the frame is sent again.
3. A VM is given up only if `fstat()` shows that a file has shrunk. Otherwise the agent maps the file again, and the frame is sent again. Another lane may have written into the scratch memory meanwhile, so each write and each loan compares a count of such repairs.

A frame that finds no room also waits on its lane now, and is tried every 10 ms for a second. Each failure used to drop the lane, and the test had seen 4,942 connections in 15 s. The lane is still dropped after that second, since frames that need no room may be behind it.

**Cost.** One atomic load for each write. Counting a part of a file takes time for each page, so a source counts its holes only for a `Hello` that may begin a move.

**Not changed.** A dry run still takes a neighbour's huge pages in a shared file for those of the waiting VMM. The library takes a region for preallocated only if its whole file has no holes.

**Tests.** In `tests/transfer/test_room.py`: `test_a_thin_vm_takes_only_its_own_room_in_a_shared_file`, `test_zeros_that_cannot_be_punched_fill_no_hole` and `test_a_frame_waits_for_room_on_its_lane`. The first version of the second passed without the fix: every chunk had some data, so its holes had been sent once and were not sent again. The repair has only a unit test, `AWriteThatFindsNoRoomCanBeMadeAgain`, since the first two fixes leave only a race that reaches it.
