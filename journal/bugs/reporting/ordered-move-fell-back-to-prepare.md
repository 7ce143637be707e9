# An ordered move fell back from `precopy` to `prepare`

**Fixed.** Cost: none known.

Found by an independent tester.

**How it showed.** After an abort, the move showed `prepare` until its command had exited.

**Cause.** An order that waited for its command had only that phase for a try that had failed.

**Fix.** A try that pageferry has carried keeps its phase. An order that only QEMU has tried still shows `prepare` between its tries.

**Tests.** `test_a_cancel_stands_though_the_domain_is_shut_down_before_the_command_exits` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
