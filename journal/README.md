# The journal

Why pageferry is built as it is, with the figures and the wrong turns. A page tells what was known when it was written.
[The documents](../README.md#read-on) say what holds now.

## Bugs
Each has a page: how it showed, its cause, its cure, what that cost, and its test. These are unfinished, and
[the known issues](../docs/known-issues.md) say what a user can do about them.

<!-- ./dev journal writes from here -->
- [A hostile host can put off another's reboot](bugs/security/hostile-host-puts-off-a-reboot.md): open.
- [On real processes a fault can find more bulk ahead of it than the bound](bugs/transfer/bulk-ahead-on-real-processes.md): open.
- [With many vCPUs, the p99 of faults is over 5 ms](bugs/transfer/faults-over-5-ms.md): open.
- [A restarted destination lets its source resume before it has heard of a boot](bugs/ownership/refusal-came-before-a-vmm-attached.md): partly fixed.
- [A supervisor restarts the source's VMM after the handover, and the VM runs twice](bugs/ownership/restart-after-the-handover.md): partly fixed.
- [`retry` runs a stale copy where the VM was booted and shut down again](bugs/ownership/retry-missed-a-boot.md): partly fixed.
- [A paused copy runs on a disk that was written without a mark](bugs/ownership/writer-leaves-no-mark.md): partly fixed.
- [A destination with a poorer CPU crashed the guest](bugs/qemu/poorer-cpu-crashed-the-guest.md): partly fixed.
- [A VMM that kept its memory's file busy as it attached froze the agent](bugs/security/attaching-vmm-froze-the-agent.md): partly fixed.
- [A VMM that punched holes in its ledger delayed the faults of other VMs](bugs/security/holes-in-a-ledger-delay-others.md): partly fixed.
- [Any local user could keep a host from being rebooted](bugs/security/local-user-blocks-a-reboot.md): partly fixed.
- [On a path of over 200 ms, healthy lanes were given up again and again](bugs/transfer/long-path-loses-its-lanes.md): partly fixed.

All bugs, by area: [fleet](bugs/fleet/README.md) (86), [libvirt](bugs/libvirt/README.md) (41), [ownership](bugs/ownership/README.md) (77), [qemu](bugs/qemu/README.md) (41), [reporting](bugs/reporting/README.md) (35), [security](bugs/security/README.md) (20), [service](bugs/service/README.md) (32), [tests](bugs/tests/README.md) (20), [transfer](bugs/transfer/README.md) (40).
<!-- to here -->

## The rest
| | |
| --- | --- |
| [decisions](decisions/README.md) | Each design decision: the problem, every option with its figures, and the choice |
| [measurements](measurements/README.md) | Scorecards, comparisons, audits and checks of the promises, each on one commit |
| [replaced](replaced/README.md) | Designs that have made way for others |
| [words](words.md) | The words and the names of benchmarks that most pages use |

**To start**, read [preemption](decisions/preemption.md) for why faults are fast, [ledger](decisions/ledger.md) for why an agent may be
killed at any moment, [dirty-log](decisions/dirty-log.md) for what a database needs, and [audit](measurements/audit.md) for what others found wrong.

A new bug's page goes into `bugs/AREA`. It begins with its title, an empty line, and `**Open.**`, `**Partly fixed.**` or `**Fixed.**`.
Any other page gets a line in its folder's index. `./dev journal` then rewrites the tables of bugs, and checks all links.
