# The packaged move of a busy domain never ended

**Fixed.** Cost: a site that uses the packaged `move-domain` without `libvirt.postcopy_command` now gets postcopy, in which the loss of either host loses the domain. A domain that can get none stays where it is, and its move fails.

Found by reading.

**How it showed.** A domain that outran the link stayed in precopy for good, and its drain said nothing. That took an unset `libvirt.postcopy_command`, a domain that needs QEMU's own migration, or one with a manager's metadata.

**Cause.** [`move-domain` had stopped slowing guests](drains-slowed-domains-and-ignored-deadlines.md), and left the end of precopy to a second setting.

**Fix.** The script looks after its own move. If the agent says that postcopy is due and that it has no command for it, the script runs `order-postcopy`.
If precopy has had 30 passes and ten minutes, the script aborts it and says why. A drain then shows the reason and tries again, and a rollout counts a failure.

**What was weighed.** `--auto-converge` would move the rest too, but we promise that the packaged commands slow no guest. The script says how to choose it.

**Tests.** `test_the_packaged_commands_move_a_guest_that_outruns_the_link_without_slowing_it[one]` and `test_they_give_up_on_one_that_outruns_the_link_and_gets_no_postcopy`.
