# Postcopy sent the same chunks for ever on a long path

**Fixed.** Cost: on a path of over 100 ms, a fault that is stuck in its lane is rescued later, by the rest of the round trip.

Found by the audit. With a round trip of 300 ms, 1,280 MiB were sent of a VM of 128, and 109 MiB were still missing. That was after the handover, so nothing could be cancelled.

**Cause.** The timeout followed the round trip only up to 100 ms, so every frame was taken back before its acknowledgement could come. That acknowledgement then settled nothing at the source, and the first few pages filled the link.

**Fix.** A round trip that an acknowledgement has measured counts in full. One that only a greeting has shown still does not, since it may be a stall. A long queue has the same effect as a long path, and is met by
[the bound on copies](slow-link-is-sent-everything-again.md).

**Tests.** `test_postcopy_ends_on_a_long_path`, `FlowTest.AFrameIsNotOverdueBeforeItsAcknowledgementCanHaveCome`, and the simulator's new family `paths`, which draws up to 400 ms each way.
