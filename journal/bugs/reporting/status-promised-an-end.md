# Status gave a pace and a time left that it could not know

**Fixed.** Cost: no time left is shown while a move waits for anything, or while a cap or a downtime holds its pause up.

Found in a trial with Nova's flags, and listed by the audit. A developer reproduced the first three.

| it showed | cause | fix | test |
| --- | --- | --- | --- |
| A rate and a time left while the other host was destroyed | The last guess stood, and the rate was an average since the last look | Neither is given | `test_no_pace_is_shown_while_the_other_host_is_gone` |
| A time left for a move that cannot converge | It was extrapolated from progress, which only counts passes | None is given once the cap holds the pause up | `TimeLeftTest.IsUnknownWhileTheMoveWaitsOrDoesNotConverge`, and one run of real processes before and after |
| "Left in the pass" was 0 throughout a long pass | It counted what the sweep had yet to reach, and not what waited for the link | It counts both | `test_a_pass_that_waits_for_the_link_has_something_left` |
| `migrate` of a domain printed two ids, with nothing between them | The order has an id before libvirt has begun a migration | Plain output says when the second takes over | `Cli.SaysWhenLibvirtGivesAnOrderItsOwnId` |

**Not chosen.** To give the migration the order's id: one order can lead to several.
