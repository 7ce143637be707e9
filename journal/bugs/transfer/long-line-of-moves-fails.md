# The 25th move to a host failed, and blamed the network

**Fixed.** Both agents have to speak version 11 of the wire. With fa98b1fa at either end, the 25th move fails as before.

Found by an independent test.

**How it showed.** A source accepts 32 moves, but a destination took 24 from one host, and 32 in all. A further move stayed in `prepare`. If none ended within `migration.peer_timeout`, it failed with "out of reach (24 migrations from a are under way already ...)". The VM stayed.
Moves that only waited for their turn counted too, so two hosts could keep out a third host's only move, or the `retry` of a paused VM.

**Cause.** `Arrivals::check_room_for` rejected each lane like any other failure, and `Source::unreachable_at` counted every rejected lane as an outage.

**Fix.** The `Reject` says *no seat*. The source then waits with no deadline, shows the move as in line, and has one lane call every second. A dry run no longer calls a full destination an obstacle.
The last four of the 32 seats go only to a `retry` or to a host that has no move there. A `retry` may also be a host's 25th or 26th.

**Cost.** Seats go to whichever move calls first, and not in the order of waiting. A move with `--precopy-passes` also waits for one if its host has 24 there, since a `Hello` does not say that it is exempt from the line.
A move without a seat hears only later that its destination lacks a VMM or memory.

**Tests.** `test_moves_that_find_no_seat_wait_their_turn_and_leave_one_to_another_host` in [test_long_lines.py](../../../tests/transfer/test_long_lines.py) failed without the fix. `AtAFullDestination` waits for ten minutes of virtual time.
