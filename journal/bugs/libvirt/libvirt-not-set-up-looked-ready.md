# A host and domains that pageferry could not serve looked like any other

**Fixed.** Cost: none.

Found by a trial under OpenStack, and listed by the audit.

**How it showed.** `pageferry check` said "This host is ready" though libvirt's QEMUs could not attach. `list --vms` said `running (libvirt)` alike of a domain that was attached, and of one with another emulator or private memory.

**Cause.** `check` did not look at libvirt, and the list left out what its JSON had.

**Fix.** Where libvirt is installed, `check` looks at the two settings of the guide's first step, and its last line says if either is missing. That is a warning, since a host may run libvirt beside other VMs. The list says `not attached`.

**Test.** `test_check_says_what_libvirt_lacks` and `test_the_list_says_which_domains_are_not_attached`.
