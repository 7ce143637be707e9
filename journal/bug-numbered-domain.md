# `pageferry migrate 1` moved another domain

**Fixed.** Cost: a host that has changed /etc/pageferry/move-domain keeps its own, and has to take the change by hand.

Found by an independent tester of the connectors.

**How it showed.** One domain was named `1`, and another had that id. The other moved.

**Cause.** virsh takes its argument for an id first, then for a UUID, and last for a name.

**Fix.** The packaged script looks the UUID up by the name alone.

**Test.** `test_a_domain_whose_name_is_a_number_is_the_one_that_moves`.
