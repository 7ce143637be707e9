# The referee of libvirt's chaos repaired what no fault of libvirt's had caused

**Fixed.** Cost: none. It is a bug of the lab.

Found by the audit.

**How it showed.** By reading: it restarted libvirtd, deleted a status file or destroyed one of two copies after any fault or none, and then passed the try. It resumed a paused domain at either host after any fault that touched libvirt, however brief.

**Cause.** It went by the states alone, and the guide listed only some of these repairs.

**Fix.** The guide has a table of four states, each with the faults that lead to it. `needs_operator` allows just those, on the host that the table names. A brief stop or cut, and any fault of an agent, excuses nothing.

**Test.** `test_a_repair_is_allowed_only_after_the_faults_for_which_the_guide_lists_it`.
