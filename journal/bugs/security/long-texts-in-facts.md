# Long texts in facts break `list`, the shutdown and the record of attempts

**Fixed.** Cost: none. Our adapter keeps to these bounds, and so does that of the last release.

Found by an independent tester. One process with 22 names tells of 704 attempts, each with three texts of 2,048 bytes. `pageferry list` then exits with 3, also when the liar has gone.
A shutdown cancels no move, and the next agent takes `libvirt.attempts` for damaged, and forgets every domain's attempts.

**Cause.** Only the sender keeps to `Facts::kMostTextBytes`. The list outgrows gRPC's 4 MiB, and the file outgrows a bound that is checked only when it is read.

**Fix.** `decode_facts` cuts each text to 800 bytes, and the destination to 64. All 1,000 records then take about 2 MB. And only a domain's QEMU may [tell of attempts](qemu-speaks-for-any-uuid.md), under one name.

**Tests.** `test_long_texts_do_not_break_the_list`, `test_long_texts_do_not_keep_a_shutdown_from_cancelling` and `test_long_texts_do_not_make_a_restart_forget_other_domains`. Their texts come from 24 domains, since one owner's would no longer be taken at all.
