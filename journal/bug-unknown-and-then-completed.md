# A restarted source says `unknown` of a managed move, and then `completed`

**Open.** No cure has been tried yet.

Found by [the second check of the promises](promises-checked.md). The source's disk lacked the ending and its VMM had gone: the disk was old, or both were killed as the move ended. Its status was `ended, unknown`, and 0.2 s later `completed`. By reading, a watch exits with 15 in between. No VM is harmed, but an ending is never to change.

**Cause.** `LibvirtControl::agents_migrations` infers that ending as soon as the VMM has gone, while [the source still asks its peer](bug-source-never-learnt-an-unsaved-ending.md). That question is new.

**A cure to try.** Infer it only once the peer has answered, and say until then that the source waits for it.

**Test.** `test_a_source_shows_no_ending_that_its_peer_then_changes`, an expected failure.
