# A copy from a planner with a fast clock undid a confirmed cordon

**Fixed.** Cost: the intent has a lineage of up to 256 terms, about 5 KiB. The cell stops where it went on before.

Found by the audit.

**How it showed.** A planner's clock was ahead, and only one host had its last, unconfirmed change. etcd was restored, and
another planner confirmed a cordon. When that host returned, its copy replaced the intent, and the cell did not stop.

**Cause.** Histories were ordered by their versions alone, which are wall times.

**Fix.** Each term has a random id, and the intent has the last version of each term that it descends from. A term that has
made changes takes no copy any more. Whenever a copy is no ancestor of the intent, the cell stops until `accept-intent`.

**Tests.** `Witnesses.AnUnconfirmedChangeFromAFastClockUndoesNoConfirmedOne`.

**Not chosen.** Stopping only if this term has made changes misses the case in which the host returns during the next
election.
