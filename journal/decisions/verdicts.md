# Each VM has a verdict

**Problem.** Nothing said beforehand how a VM would move. `check` said "ready" of a host whose domains could not, `migrate --dry-run` refused domains, and a drain's dry run promised moves that then failed.

**Choice.** The adapter asks its QEMU what a move would ask, in the same order and by the same functions: is any mover safe, can pageferry carry it, and can its log be used. It asks again after each plug or job, and every 10 s while the answer is not "pageferry". The answer goes to the agent with the other facts, so it needs no attach.

| question | choice | the other, and why not |
| --- | --- | --- |
| Does a move go by the verdict | No, it asks again | An earlier design sent a domain with the verdict "QEMU" straight to QEMU's mover, and so past the rule on clear text |
| A machine that the adapter has refused | It keeps its monitor | It used to hang up. A domain with private memory and an LSI controller would then have passed for safe |
| A domain's dry run | The destination answers as if libvirt had started a QEMU there | Only for a caller of version 10: the last release asks the same question before a real move, and would take that answer for leave to begin |
| The time of QEMU's mover | One pass at the link's rate, "at best" | The agent cannot read private memory, so it knows no rate of writes |
| What `adopt` goes by | The domains' XML, running or only defined | No adapter is in them yet |
| `check`'s level for "QEMU's own" | ok, with a count | Such a domain moves, and a warning on most hosts would be ignored |
