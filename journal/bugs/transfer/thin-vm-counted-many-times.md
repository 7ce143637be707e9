# A thin VM whose regions share a file could not move

**Fixed.** Cost: none.

Found by an independent tester of the data path.

**How it showed.** A VM that used 1.25 GiB in 128 regions was refused with "there is no room for 160 GiB".

**Cause.** Each region was charged with all that its file had allocated.

**Fix.** A file's pages are counted once. Asking the kernel for each region's own pages would be exact, but walks them all at every `list`. Only the sum is ever used.

**Test.** `test_the_holes_of_regions_in_one_file_need_no_room` in [test_room_counted_once.py](../../../tests/transfer/test_room_counted_once.py).
