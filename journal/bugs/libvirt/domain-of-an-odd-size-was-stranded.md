# A domain that is no whole number of huge pages could not move

**Fixed.** QEMU's own migration now carries such a domain, as it does one with private memory. Without `--tls` that is in the clear.

Found by trying ordinary set-ups. libvirt starts and migrates 65 MiB on pages of 2 MiB. With pageferry the move failed, unless it had TLS or clear text was allowed.

**Cause.** The size was refused only at the attach, which counts as a trouble that an attacker might cause. It is part of the domain's definition, in which neither the guest nor the network has a say.

**Fix.** `Ram::find` checks the shapes of the regions itself, and so also their number.

**Test.** `test_a_domain_that_is_no_whole_number_of_huge_pages_moves`.
