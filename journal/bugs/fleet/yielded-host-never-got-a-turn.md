# A host that had yielded its turn never got another, and was not named

**Fixed.** An independent test found it, after [the first fix](stuck-hosts-kept-all-turns.md). Three hosts of a rack each had an instance for which Nova found no host. An operator cured the third, but the other two kept both turns for good, and `rollout status` did not list it.

A turn was yielded only to a host that had never yielded one, and free turns went by size and name.

A host that has yielded may now claim a turn after a rest, and those hosts get turns in the order in which they yielded. The rest begins at the rollout's patience, a minute or more, and doubles up to an hour, since each change of turns may move instances that Nova has put on the host meanwhile. So a cured host may wait that long. While it waits it is listed as held up, with the reason.

`UnderNova.HostsWhoseInstancesNovaCannotPlaceAreNamedAndTakeTurnsEverLessOften` failed before the fix.
