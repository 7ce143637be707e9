# A manager was told REFUSED, and the same order then began

**Fixed.** Cost: none.

Found by the audit. A repeat of the order crossed the refusal, and the VM was paused for a manager that had gone on to other means.

**Cause.** Only the last progress was remembered, and an earlier move's ending replaced the refusal.

**Fix.** The refusal is remembered by itself. The needless refusal just after a restart remains.

**Test.** `test_a_refusal_stands_though_news_of_an_earlier_move_follows_it`.
