# One record of where a VM went

> **Partly replaced.** A domain that has a disk and no fence is now [also refused while a host is silent](../bugs/ownership/unfenced-domain-starts-on-silence.md).

**The problem.** A host knew where a VM had gone from three stores: a map in memory, a link written at some endings, and the history's open record. It asked that host about a boot, and took silence, an error or ten minutes for "no". Testers ran a VM without a fence twice [after `abandon`](../bugs/ownership/late-arrival-notes-no-departure.md), [after a late ending](../bugs/ownership/earlier-move-overwrites-a-departure.md), [beside a slow disk](../bugs/ownership/slow-disk-hides-a-running-vm.md) and [in several plainer ways](../bugs/ownership/restart-after-the-handover.md).

**The choice.**
- A source writes `SOCKET.left/NAME` as the move begins, and pauses no VM without it. A copy in `state_dir` outlasts a reboot, and tmpfiles.d puts it back before VMs start. It never expires.
- It goes when that move ends and the VM cannot have left, when the VM comes back, when a boot is admitted, or on `abandon NAME --not-running-elsewhere`.
- For a boot, the agent asks the host that it names. That answers "it runs here", "no", "ask this next host" or "I cannot tell". Only "no" admits.
- A refusal makes the record *firm*: nobody is asked again. A supervisor that keeps trying would otherwise get in whenever the VM is restarted on its new host.
- A fenced VM is refused only for "it runs here", so its failover needs no word.
- [A lead](../bugs/ownership/host-has-no-lead.md) is a weaker record, for a VM with a manager, after an arrival that may be a namesake's, and to a host that has asked before a boot.

**The costs.** A VM without a fence needs the word on a host that it has left, if a host on its way is silent for 3 s, and after any refusal. It cannot boot there while that host's agent is down. Another VM of the same name is refused too. A move syncs one more file as it begins, and each name that has left keeps a link and a file. Nothing is added to the blackout.

**Where it departs from the plan.**

| planned | built, and why |
| --- | --- |
| Ask one host, and refuse if that has sent the VM on | Follow the VM. After two drains, a plain shutdown and a boot on the first host would have needed the word |
| "May have it" is told as "runs here" | A question of its own, marked by the last epoch. A source of 17adea34 has no word, and would have refused for as long as someone kept trying. The wire is frozen, so the next host is in a `Reject`'s reason |
| A new agent adopts old links | They refuse only for "it runs here". The old agent wrote them for fenced VMs and domains too, and left them when the VM came back |
| Ask once | Ask again for 3 s, or an agent's restart would make a record firm |
| The record refuses any VMM | One that already runs its VM is admitted, and the record stays. A refusal would only hide it |

To let `abandon --yes` count as the word would have kept the runbook a step shorter. But it is given while the other host is out of reach, which is just when the VM may run there.

A VM that is lost on its way back leaves two hosts that name each other. [The model](../../lab/model/boots.pml) shows that the search must not end when it meets a host again, since the VM may have moved back between two questions. It ends when it meets the same move again.

**What is left.** No record shows a cold boot on a host that asks nobody. A host that reboots with a `state_dir` that is empty, old or unreadable has forgotten. A destination of 17adea34 still says "no" too readily, and its library boots without an agent whatever the record says. Two VMs of one name share a record. [The fence](fence.md) covers these.
