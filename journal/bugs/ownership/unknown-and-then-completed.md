# A restarted source says `unknown` of a managed move, and then `completed`

**Fixed.** Cost: such a move stays open until the peer has answered. If that is gone or has forgotten it, it takes `abandon`, as without a manager.

Found by [the second check of the promises](../../measurements/promises-checked.md). The source's disk lacked the ending and its VMM had gone: the disk was old, or both were killed as the move ended. Its status was `ended, unknown`, and 0.2 s later `completed`. By reading, a watch exits with 15 in between. No VM is harmed, but an ending is never to change.

**Cause.** `LibvirtControl::agents_migrations` infers that ending as soon as the VMM has gone, while [the source still asks its peer](source-never-learnt-an-unsaved-ending.md). That question is new.

**Fix.** It is inferred only once the peer has told of another ending. Until then the source says that it waits for the peer.

**Failed attempt.** At first the move stayed open for ever in two cases in which nobody asked: its VMM lived and had begun another move, or the note of its offer proved nothing. Both ask now.

**Test.** `test_a_source_shows_no_ending_that_its_peer_then_changes`.
