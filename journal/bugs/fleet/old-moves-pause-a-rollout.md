# Moves from before a rollout paused it

**Fixed.** Cost: a report has the host's time.

Found by the audit.

**How it showed.** Three moves by hand failed before a rollout. When their agent next called, they paused it.

**Cause.** An idle agent looked only each second, so a shorter move was first told at its next call. And a mark that was made
for an unheard host had no list of what was counted.

**Fix.** The agent reports as soon as a migration begins or ends, or a VMM comes or goes, and tells of every ending. A move
that ended before the rollout is not judged. Its age is taken by its host's own clock.

**Tests.** `test_moves_from_before_a_rollout_are_not_judged_in_it`, `Rollout.JudgesNoMoveThatEndedBeforeIt`.
