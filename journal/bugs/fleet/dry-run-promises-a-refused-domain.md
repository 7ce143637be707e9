# A drain's dry run promises a domain that pageferry then refuses

**Fixed.** Cost: QEMU answers a few more queries after each change of its devices or jobs, and every 10 s while it would be refused. The dry run also exits with 13 where the command passes `--tls`, and so would move the domain.

Found by reading, and shown by the test below.

**How it shows.** A domain has had a DIMM plugged in. `drain --dry-run` names a destination and exits with 0. The move fails, since QEMU's own migration would send memory in the clear.

**Cause.** A domain's `obstacle` has only QEMU's own blockers. The adapter finds its own when a move begins, in `prepare_to_leave`, which also changes QEMU's state.

**Fix.** The adapter runs the move's own `check_movable` in the background, and tells its agent of a refusal unless a fallback in the clear is allowed. The dry run then says that the domain stays unless `libvirt.migrate_command` passes `--tls`. The agent cannot know a command's flags, so a drain still tries it.

**What cannot be foreseen.** What libvirt itself or the destination refuses, and a QEMU with the last release's adapter. A device that QEMU cannot migrate is named, as we saw with `ivshmem`. A disk that libvirt does not take for shared is not.
No planner can know: the same domain on the same hosts moves if the operator's command passes `--unsafe`, and stays if not. The agent cannot read a command, and libvirt has no dry run to give it. So a dry run no longer promises: each move "would be tried", and its time holds "if every move succeeds".

**Nova's instances.** The packaged mover refuses them, but a dry run said "about 1 s" and exited with 0, and the drain retried each for ever. The agent now asks libvirtd for a domain's metadata if /etc/pageferry/move-domain is its mover and still has the refusal's sentence, and the dry run lists the instance as one that stays. From the second failure of any move on, a drain says how often it has failed and that it is retried.
Running the script with a flag for a dry run was rejected: a site's copy would ignore the flag and move the domain. Refusing the real move too was rejected as well: a site may have put its call to Nova above the refusal, and then only the dry run is wrong, on the safe side.

**Tests.** `test_a_dry_run_promises_no_domain_that_pageferry_refuses`. Also `test_a_dry_run_only_says_that_a_domain_would_be_tried` and `test_a_drain_says_that_the_packaged_mover_refuses_novas_instances`.
