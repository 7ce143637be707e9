# A stalled libvirtd let a drain move a domain that was left paused

**Fixed.** Cost: a paused domain whose move has failed takes no order while libvirtd does not answer.

Found by an independent tester.

**How it showed.** `migrate` refused a domain that was `STILL PAUSED`. libvirtd stalled as a drain's order came, the domain arrived paused, and the drain exited with 0.

**Cause.** Silence led to a refusal only after an `unknown` ending.

**Fix.** By [the one rule for a domain's fate](../../decisions/domain-fate.md), no refusal lapses because something could not be asked.

**Tests.** `DomainFate.NoRefusalLapsesBecauseSomethingCouldNotBeAsked`, and `test_the_fleet_hears_of_a_domain_that_virsh_has_left_paused` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
