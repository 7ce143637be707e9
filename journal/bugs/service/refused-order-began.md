# A manager was told REFUSED, and the same order then began

**Fixed.** Cost: none.

Found by the audit. A repeat of the order crossed the refusal, and the VM was paused for a manager that had gone on to other means.

**Cause.** Only the last progress was remembered, and an earlier move's ending replaced the refusal.

**Fix.** The refusal is remembered by itself.

**A needless refusal.** A restarted agent picks each VM's last move up, though it has ended, and holds the VM for a moment. An order that came just then was refused as "already being migrated". It now gets no answer, and its repeat is obeyed.

**Test.** `test_a_refusal_stands_though_news_of_an_earlier_move_follows_it` and `test_an_order_just_after_a_restart_is_not_refused_for_a_move_that_has_ended`.
