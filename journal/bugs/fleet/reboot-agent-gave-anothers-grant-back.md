# The reboot agent's first start gave back a grant that somebody else held

**Fixed.** An independent test found it. A person or a site's own agent had been granted a reboot, and the packaged agent was enabled on that host meanwhile. The host took VMs again, and the holder's reboot ended them.

The script sent `steady-state` at its first start in each boot. It now runs `ask-planner rollout/steady-state`, which sends that only if the host has no notice of a grant of its present boot.
`ask-planner` looks for the notice, since the script cannot read the socket's path from the configuration. The planner sees the same request as before, so an older one works too.

Our first fix took any notice for one of this boot. In 1 of 20 runs of its test a rebooted host then never came back, probably since its agent had yet to take the old notice down. The test now puts that notice back, and `ask-planner` compares the boot id in it.

`test_its_start_does_not_give_back_a_grant_that_somebody_else_holds` failed before the fix.
