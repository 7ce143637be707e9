# A stale move hid the VM's latest, and could be taken over beside it

**Fixed.** Cost: none.

Found by the audit. `status` showed an old move that still waited for its source, the VM's next move was refused, and `take-over` ran the VM twice on one host.

**Cause.** A name stood for any move under way, and `take-over` did not look at the host.

**Fix.** A move under way yields only to a later completed one. `take-over` is refused if a VM of that name runs here or has since. The trial patch let any later move win, so a refused one hid a live one.

**Test.** `test_a_stale_copy_neither_hides_the_vm_nor_is_taken_over`, with `test_a_name_stands_for_the_move_under_way_though_a_later_one_was_refused`.
