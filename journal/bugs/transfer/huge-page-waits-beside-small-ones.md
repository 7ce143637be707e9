# A huge page waited a little too long beside faults on small pages

**Fixed.** Seed 725844060 of the family `orphans` broke "fault service": a vCPU waited 161 ms for a page of 2 MiB, where 160 would do.
The link has 1 Gbit and one urgent lane, and the VM has pages of both sizes. No answer was wrong.

**Cause.** The trace shows chunks of bulk going out while huge pages waited, each just after the urgent lane had sent two small pages behind a chunk.
A lane takes no more faults while it has three batches unacknowledged, and more to read than a round trip and 0.3 ms. At 1 Gbit one chunk counts for 2.1 ms by itself.
So the lane waited 0.2 ms for an acknowledgement, and in that time bulk took the idle link for 2.1 ms.

**Cure.** `Crew::is_behind` now also asks that the batches cover a round trip without the one that is longest on the link. Above 7 Gbit that changes nothing for a chunk. The seed's longest wait is 118 ms.

**Tests.** `CrewTest.OneBatchThatIsLongOnASlowLinkDoesNotPutItsLaneBehind`, and the seed in [seeds.txt](../../../lab/seeds.txt).
