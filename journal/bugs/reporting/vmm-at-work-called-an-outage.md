# `status` calls a sound agent out of reach while the VMM here reads a base

**Fixed.** Cost: the agent asks a VMM that is at work up to four times a second for each lane, as it did already with the default `link.silence`.

Found by an independent tester, with a `link.silence` of 5 s. After 36 to 48 s of the source's own reading of a base, `status` said "the agent on b, out of reach for 44.7 s", with the true cause in brackets.

**Cause.** A lane learns that the VMM is at work each time it tries to call. Lanes backed off as in an outage, by a sixteenth of the wait, up to `link.silence`. But three things rest on that word being renewed: the status remembers it for 2 s, the VMM counts as silent after 5 s, and the move gives up after `migration.peer_timeout`.

**Options.**

| | |
| --- | --- |
| Keep the reason until a call says otherwise | It mends the status alone. The VMM's word still lapses after 5 s, and the move starts up to `link.silence` late. Not built |
| **Back off to 250 ms at most while the VMM is awaited** | It mends all three. The status was right throughout 60 s and 100 s, once each |

**Test.** `Reconnector.BacksOffFromAPeerButNotFromTheVmmThatItAwaits`. A system test would take 40 s to see the bug.
