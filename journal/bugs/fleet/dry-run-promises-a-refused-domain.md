# A drain's dry run promises a domain that pageferry then refuses

**Fixed.** Cost: QEMU answers a few more queries after each change of its devices or jobs, and every 10 s while it would be refused. The dry run also exits with 13 where the command passes `--tls`, and so would move the domain.

Found by reading, and shown by the test below.

**How it shows.** A domain has had a DIMM plugged in. `drain --dry-run` names a destination and exits with 0. The move fails, since QEMU's own migration would send memory in the clear.

**Cause.** A domain's `obstacle` has only QEMU's own blockers. The adapter finds its own when a move begins, in `prepare_to_leave`, which also changes QEMU's state.

**Fix.** The adapter runs the move's own `check_movable` in the background, and tells its agent of a refusal unless a fallback in the clear is allowed. The dry run then says that the domain stays unless `libvirt.migrate_command` passes `--tls`. The agent cannot know a command's flags, so a drain still tries it.

**What it does not cover.** What libvirt or the destination refuses, such as a host device, and a QEMU with the last release's adapter.

**Test.** `test_a_dry_run_promises_no_domain_that_pageferry_refuses`.
