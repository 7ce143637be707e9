# Long texts in facts break `list`, the shutdown and the record of attempts

**Open.** No fix was tried, for lack of time.

Found by an independent tester. One process with 22 names tells of 704 attempts, each with three texts of 2,048 bytes. `pageferry list` then exits with 3, also when the liar has gone.
A shutdown cancels no move, and the next agent takes `libvirt.attempts` for damaged, and forgets every domain's attempts.

**Cause.** Only the sender keeps to `Facts::kMostTextBytes`. The list outgrows gRPC's 4 MiB, and the file outgrows a bound that is checked only when it is read.

**A likely cure.** Cut the texts in `decode_facts`, and never write a file that could not be read.

**Test.** `test_long_texts_do_not_break_the_list`, `test_long_texts_do_not_keep_a_shutdown_from_cancelling` and `test_long_texts_do_not_make_a_restart_forget_other_domains` are expected to fail.
