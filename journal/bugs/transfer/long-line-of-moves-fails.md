# The 25th move to a host fails, and blames the network

**Open.** No fix has been tried.

Found by an independent test.

**How it shows.** A source accepts 32 moves, but a destination takes 24 from one host, and 32 in all. A further move stays in `prepare`. If none ends within `migration.peer_timeout`, it fails with "out of reach (24 migrations from a are under way already ...)", and advises checking the ports. The VM stays. Moves that only wait for their turn count too, so two hosts can keep out a third host's only move. A drain stays below these limits.

**Cause.** `Arrivals::check_room_for` rejects each lane, and `Source::unreachable_at` counts every rejected lane as an outage.

**A fix to try.** Tell the source that it has to wait, in a way that it can tell from a refusal, and count that as a wait in line. Keep some places for `retry` and for moves that are exempt from the line.

**Test.** `test_the_25th_move_to_a_host_waits_its_turn` in [test_long_lines.py](../../../tests/transfer/test_long_lines.py) is expected to fail.
