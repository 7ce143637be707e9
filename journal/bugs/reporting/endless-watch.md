# A watch never ended if the agent came back without the VMM

**Fixed.** Cost: none.

Found by the audit. It outlasted `--patience`.

**Cause.** A record without a phase counted as news.

**Fix.** It does not, and the watch exits with 4.

**Test.** `test_a_watch_waits_for_the_vmm_only_for_its_patience`.
