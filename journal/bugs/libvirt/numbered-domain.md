# `pageferry migrate 1` moved another domain

**Fixed.** Cost: a host that has changed /etc/pageferry/move-domain keeps its own, and has to take the change by hand.

Found by an independent tester of the connectors.

**How it showed.** One domain was named `1`, and another had that id. The other moved.

**Cause.** virsh takes its argument for an id first, then for a UUID, and last for a name.

**Fix.** The packaged script looks the UUID up by the name alone.

**Test.** `test_the_domain_that_is_named_is_the_one_that_moves`.

**Failed attempt.** The first cure knew only names. Another tester found that a domain which goes by its UUID could then never be drained, so that is tried next.
