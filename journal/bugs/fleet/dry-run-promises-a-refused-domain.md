# A drain's dry run promises a domain that pageferry then refuses

**Open.** No cure was built. The drain itself then shows the reason, and the domain stays.

Found by reading, and shown by the test below.

**How it shows.** A domain has had a DIMM plugged in. `drain --dry-run` names a destination and exits with 0. The move fails, since QEMU's own migration would send memory in the clear.

**Cause.** A domain's `obstacle` has only QEMU's own blockers. The adapter finds its own when a move begins, in `prepare_to_leave`, which also changes QEMU's state.

**What was weighed.** The adapter could tell of them in advance. But such a domain does move if `libvirt.migrate_command` passes `--tls`, and the agent cannot know a command's flags. As an `obstacle` it would stop drains that work today. It needs a third answer, "may stay", in the facts, the report and the dry run's exit code.

**Test.** `test_a_dry_run_promises_no_domain_that_pageferry_refuses` is expected to fail.
