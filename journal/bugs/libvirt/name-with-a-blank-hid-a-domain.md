# A domain named "db " kept the domain "db" from moving

**Fixed.** Cost: none.

Found by an independent tester of bad input.

**How it showed.** `pageferry migrate db` failed with "failed to get domain", and two UUIDs.

**Cause.** `move-domain` split libvirt's list at blanks.

**Fix.** It compares the whole line.

**Test.** `test_and_one_whose_name_another_has_with_a_blank_after_it` in [test_libvirt_postcopy_orders.py](../../../tests/libvirt/test_libvirt_postcopy_orders.py).
