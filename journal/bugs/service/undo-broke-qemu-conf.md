# `adopt --undo` left libvirtd unable to start

**Fixed.** A list of ours that the operator has added to stays whole, with our item in it.

Found by an independent tester. libvirt reads only one `cgroup_device_acl`, so a further device goes into the list that `adopt` wrote.
If it was on a line of its own, undoing deleted the list's last line, and exited with 0 while libvirtd was down. If it was on the same line, it went with ours.

**Cause.** `without_edits` dropped any line that ended in our mark, whatever it held by then. `local.vmm_users` had the same fault, and there a second `adopt` was enough.

**Fix.** A marked list goes only if it holds no more than we wrote. Otherwise only the mark goes. And a file that parses is never replaced by one that does not: `--undo` leaves it, and says so.

**Tests.** `test_a_list_of_ours_that_the_operator_has_added_to_stays` and `test_undoing_writes_no_file_that_its_daemon_could_not_read`.
