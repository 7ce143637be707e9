# One guard for boots

> **Partly replaced.** The rule is unchanged, but it has since become [pure functions in a folder of their own](boot-guard.md).

**The problem.** The library had three checks of a boot and the agent three others. Each left something to the other, and testers found five ways between them: [at a move's end](../bugs/ownership/boot-as-a-move-ends.md), [after a restart](../bugs/ownership/boot-beside-an-unheard-vmm.md), [between two keepers](../bugs/ownership/boot-between-two-keepers.md), [at a destination without a VMM](../bugs/ownership/refusal-came-before-a-vmm-attached.md), and [a refusal that came too late](../bugs/ownership/refused-boot-destroyed-the-copy.md).

**The choice.** Both call `check_may_boot`. A move's notice refuses a boot until the move has ended. The callers differ only over a notice whose VMM and keeper have gone: the agent counts it if it holds the paused copy itself or awaits the source's last word, and a library without an agent always does. So every ending takes the notice down, and so does an agent's start.

Before, a boot at the source of a dead VMM was admitted, and the kept copy was given up. That was safe, but a supervisor's restart cost the VM its memory. Now that takes `abandon`. The rules that end a stale copy stay, for domains, for older libraries and for VMMs that cannot see the notices.

| also considered | why not |
| --- | --- |
| The agent too refuses on any notice | A VM whose host had crashed in precopy would need an operator. We also thought it enough that a destination whose VMM has died tells the source of a boot, which was [wrong](../bugs/ownership/boot-at-a-failed-destination.md) |
| A new field, to tell today's notices from those that 17adea34 leaves behind | Such a notice refuses only while no agent answers, and the next admitted boot removes it |
| Refusing every VMM that calls while a copy is kept | One that holds its presence lock may be running the VM. A refusal would not stop it, and the kept copy would run as well |
| Trusting the agent's admission alone | An agent of 17adea34 checks less |

A keeper outlives a VMM that exits in precopy by some milliseconds. The library waits up to a second for that, so that a quick restart is not refused.
