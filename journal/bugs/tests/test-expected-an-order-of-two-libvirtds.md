# A test expected the source's libvirtd to hear of postcopy first

**Fixed.** Cost: none.

Found by ourselves, in one run of CI. The destination's libvirtd said `running (post-copy)` while the source's still said `paused (migrating)`.

**Cause.** The source is told of postcopy only after the handover, on purpose, so either may be the first.

**Fix.** The test lets that one state last for up to 5 s, and then asserts the same. Someone who did not write the change judged it as strict.

**Test.** `test_libvirt_steers_the_job_and_postcopy_is_only_permitted`, which meets this race only by chance.
