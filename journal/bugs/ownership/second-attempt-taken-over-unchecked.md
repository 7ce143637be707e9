# `take-over` of a second attempt is not checked for staleness

**Fixed.** It costs nothing.

Found by an independent tester, by reading. Both VMMs died after the handover, `retry` loaded the VM at the destination again, and the source lost power. The VM was booted on a third host and moved to that destination. `take-over` then ran the old copy beside it.

**Cause.** The check was made only in the phase `handover`. A later attempt is shown in no earlier phase than the last one reached, so this one was in `postcopy`. The check also came before the attempt was looked up, so one that finished loading or attached in between went unchecked.

**Fix.** The attempt that gets the order is checked, in every stage of its ledger before the handover. The other use of a phase in these rules, `shows_stale`, is right for a later attempt too, since the VM ran before that move began.

**Tests.** `test_a_second_attempt_is_checked_though_it_is_shown_in_postcopy` in [test_stale_copies.py](../../../tests/boot_guard/test_stale_copies.py), and `Staleness.WhateverPhaseItIsShownIn`.
